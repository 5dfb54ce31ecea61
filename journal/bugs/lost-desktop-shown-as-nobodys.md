# The plan of a loss showed a user's desktop as nobody's

**Found by** a tester of the operator's tools.

**How it showed.** `site declare-lost` and `desktop recover` printed USER `-` for a desktop that had a user and no checkpoint.

**Cause.** The column comes from the checkpoint, since the desktop's own site cannot be asked.

**Fix.** Without a checkpoint it says `(unknown)`.

**Cost.** None.

**Test.** `TestALostDesktopWithNoCheckpointIsNotShownAsNobodys`.
