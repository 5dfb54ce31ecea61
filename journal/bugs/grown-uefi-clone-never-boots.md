# A clone of an older UEFI snapshot never booted once it had grown

**Found by** a tester of release 6.

**How it showed.** QEMU ended at every boot with "can't read block backend".

**Cause.** The clone kept its original's later former sizes, and the boot read at one beyond the disk's end.

**Fix.** A boot passes over such sizes, so those clones start again. A clone or a copy is now fitted to its own disk by `choice.Needs.FitCopy`, and keeps none.

**Cost.** None.

**Test.** `TestTheFirmwaresStateFollowsItsDiskThroughAnyHistory`.
