# A restored disk booted though another site had a later checkpoint

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** The desktop booted from the backup, and the later checkpoint was set aside only when something would replace it.

**Cause.** The review compared epochs, and no positions of disks.

**Fix.** Rule N8. A keeper records its checkpoint's position in its ledger, since the node that answers a review may hold no copy. A desktop that is behind it is stopped, and the checkpoint is set aside.
The disk's position is that of its first failover since the hold began: a later one has a record of its new term, and would hide the gap after a second power cut. A checkpoint from before an earlier setback does not count again.

**Cost.** One ledger entry for each checkpoint of a disk that has changed. Going on from the checkpoint takes an export and an import, under another name.

**What is left.** If whole disks are put back, no serial was issued since, and the standby's site is silent or on the last release, nothing knows of the later checkpoint. The desktop boots, and the checkpoint is set aside later.

**Tests.** `TestARestoredDiskThatIsBehindItsCheckpointWaitsForAnOperator` in the simulation, and `TestASiteThatIsRestoredWithinOneEpochReplacesNoLaterCheckpoint` on real nodes.

`TestASnapshotThatIsBehindASilentSitesCheckpointDoesNotBoot` shows a case that is left, and is expected to fail.
