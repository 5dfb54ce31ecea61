# An unused signed file gave a disk Secure Boot, and it never booted

**Found by** a tester of release 6.

**How it showed.** The disk booted with systemd-boot, which is unsigned, and still had Debian's shim. The firmware said "Access Denied".

**Cause.** The partition's raw bytes were searched for an authority's name.

**Fix.** Package `guest/efi` reads the FAT, and only the signatures of the loader that will run. A held guest's reason names Secure Boot. [The design](../secure-boot-keys.md) has the other options.

**Cost.** A parser of 200 lines in the daemon, which is bounded and fuzzed.

**Test.** `TestADiskGetsTheFirmwareThatItNeeds`, and `TestEachKindOfFATIsReadAsMtoolsWritesIt`.
