# A move that had given way to a rescue could not be cancelled

**Found by** a tester of the fixes to the core. No release had it.

**How it showed.** `move cancel` exited with 0, and the desktop went to the other site all the same.

**Cause.** The fix of [waiting-move-blocks-rescue](waiting-move-blocks-rescue.md) ends such a move, and later asks for it under a new ID. A cancellation found a move that had ended, or else took the rescue.

**Fix.** It goes to the move that is put off, or to its successor, and leaves the rescue alone.

**Cost.** None.

**Test.** `TestAMoveThatGaveWayToARescueCanBeCancelled`.
