# A volume that holds only snapshots is not measured, and has no reserve

**Found by** a tester of release 7. It is open.

**How it showed.** With `data_dir/snapshots` on a full volume of its own, a rollback was accepted, cut the desktop's power, could take no undo for 63 s, and was abandoned. The disk was unchanged. If other files fill that volume, `snapshot delete` is refused until some are removed.

**Cause.** `CheckRoom` and `errIfNoRoom` go by the data volume, and the node's reserve is there too.

**What was tried.** A take that fails [no longer fills the volume](refused-take-fills-snapshot-volume.md). The rest was not tried. `CheckRoom` would have to weigh the disk's difference from the last snapshot against that volume's free space, and the volume needs a reserve of its own.

**Test.** `TestARollbackWhoseUndoCannotFitItsVolumeIsRefused`, which is expected to fail.
