# A QEMU that was a link to another prefix never started

**Found by** a tester.

**How it showed.** With `/usr/local/bin/qemu-system-x86_64` a link into `/opt`, no virtual machine booted. It was caused by the fix for [qemu-reads-keys](qemu-reads-keys.md).

**Cause.** The folders that QEMU may read were taken from the link, and Landlock judges the file that it leads to.

**Fix.** They are taken from that file.

**Cost.** None.

**Test.** `TestAConfinedProgramMayBeALinkToAnotherPrefix`.
