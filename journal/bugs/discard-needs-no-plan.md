# `--discard --yes` erased a desktop's only snapshots with no plan read

**Found by** a tester of release 6.

**How it showed.** A lost desktop had a named snapshot and no checkpoint. The first command that an operator ran erased it, with exit code 0.

**Cause.** What the command line remembers of a plan, and the plan's ID, covered only checkpoints. A plan also passed over nodes that did not answer, so it could lack the snapshot.

**Fix.** Both cover the latest snapshot, and a discard's plan names it even if a checkpoint is later. A plan names the nodes that were silent, and a node refuses a discard that finds snapshots where the plan had none.

**Cost.** A program that builds the request by hand, and not from the list, is refused for a desktop that has snapshots.

**Test.** `TestADiscardErasesNoSnapshotThatWasNotShown`, and `TestALostDesktopsSnapshotsKeepItsNameUntilTheyAreDiscarded` on real nodes.
