# A desktop whose write had met a full disk could not be drained

**Found by** a tester.

**How it showed.** Another program took all of a host's free space under heavy writes. One desktop was paused 40 times in vain, and then rebooted.

**Cause.** A write that the disk had refused was never spilled, so it was never acknowledged, and each pause waited for it.

**Fix.** Such a write is spilled while the desktop is paused to leave, between two tries at opening the store.

That left file systems on which overwriting needs room. Opening a store writes its unsynced records again, and when that failed the store stayed closed, so the move could not read it.
The failed store is now only halted, and is read until the next has opened. It is closed if that fails for any reason but a lack of room.

**Cost.** For a moment a replica has two indexes in memory.

**Test.** `TestADesktopWhoseWriteHasMetAFullDiskLeavesWithItsMemory` in `internal/lab/sim`.
