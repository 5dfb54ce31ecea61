# A desktop whose write had met a full disk could not be drained

**Found by** a tester.

**How it showed.** Another program took all of a host's free space under heavy writes. One desktop was paused 40 times in vain, and then rebooted.

**Cause.** A write that the disk had refused was never spilled, so it was never acknowledged, and each pause waited for it.

**Fix.** Such a write is spilled while the desktop is paused to leave, between two tries at opening the store.

**Cost.** None.

**Status** open where overwriting needs room, as on a file system that copies on write. Opening a store writes its unsynced records again. If that fails, the store stays closed, the move cannot read it, and the desktop boots on a peer after `failover_after`. No write is lost.
Keeping the old store open for reading would mend it, but its compaction would first have to be stopped. That was not tried.

**Test.** `TestADesktopWhoseWriteHasMetAFullDiskLeavesWithItsMemory` in `internal/lab/sim`, whose last part is expected to fail.
