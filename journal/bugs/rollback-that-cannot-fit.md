# A rollback that could not fit filled its site, and went neither on nor back

**Found by** a tester of release 6.

**How it showed.** A user trimmed most of their disk and rolled back. All three nodes filled to the last byte, and the desktop stayed stopped with half of each disk. A rollback to the undo hung too.

**Cause.** The check counted the present overlay, and not the blocks to be written again. The writer went by a figure a second old, and then waited for ever, also with trims.

**Fix.** The order is refused unless two replicas have room for the blocks that differ, and the host looks again before its first write. It counts what it has written since each figure. After 15 s without room it goes back to the undo, trims first, and may use half of the floor for that. [The design](../phases.md) has the options.

**Cost.** One comparison of two trees before the order, and one before the first write. Space that thinning would free is not counted.

**Test.** `TestARollbackThatCannotFitIsRefusedAndWritesNothing` and `TestARollbackThatRunsOutOfRoomGoesBackToItsUndo`.
