# Without fallocate, a full disk stopped the ledger

**Found by** a tester of nodes' file systems, at 044f7a6.

**How it showed.** On ext3 the reserve stayed empty, and on full disks no order was taken.

**Cause.** The reserve was filled only by `fallocate`.

**Fix.** Where that is not supported, the bytes are written. Writing them everywhere would be one path fewer, but the lab's 120 nodes would then flush 720 MiB to one disk as their desktops boot.

**Cost.** 6 MiB of writes, once, on such a file system.

**Test.** `TestAReserveIsFilledWithoutFallocate`.
