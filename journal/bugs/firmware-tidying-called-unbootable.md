# About every 57th UEFI boot took minutes, and the disk was blamed

**Found by** a tester of release 6.

**How it showed.** Such a boot took 235 s, against 26 s. Meanwhile the alarm spoke of a missing loader, and advised a forced stop.

**Cause.** Each start leaves deleted records in the variable store. When that is nearly full, OVMF rewrites it a byte at a time, and that did not count as progress.

**Fix.** A boot drops deleted records before QEMU reads the flash. A guest that only ever restarts in place can still fill the store, so no guest is blamed while its flash is being written.

**Cost.** None that shows: the tester's whole case, with its cluster and a nearly full store, now takes 18 s.

**Test.** `TestABootLeavesOutDeletedRecords`, and `TestAFlashThatHasOnlyArrivedHoldsNothingBack`.
