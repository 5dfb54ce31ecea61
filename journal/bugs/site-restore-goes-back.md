# A restored disk booted though another site had a later checkpoint

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** The desktop booted from the backup, and the later checkpoint was set aside only when something would replace it.

**Cause.** The review compared epochs, and no positions of disks.

**Fix.** Rule N8. A keeper records its checkpoint's position in its ledger, since the node that answers a review may hold no copy. A desktop that is behind it is stopped, and the checkpoint is set aside.
The disk's position is that of its first failover since the hold began: a later one has a record of its new term, and would hide the gap after a second power cut. A checkpoint from before an earlier setback does not count again.

**Cost.** One ledger entry for each checkpoint of a disk that has changed. Going on from the checkpoint takes an export and an import, under another name.

**Second fix.** If whole disks were put back, no serial had been issued since, and the standby's site was silent, nothing knew of the later checkpoint. So a checkpoint now [waits for a serial](../outliving-a-restart.md) that is issued after its disk was read.

**Tests.** `TestARestoredDiskThatIsBehindItsCheckpointWaitsForAnOperator` in the simulation, and `TestASiteThatIsRestoredWithinOneEpochReplacesNoLaterCheckpoint` on real nodes.

`TestASnapshotThatIsBehindASilentSitesCheckpointDoesNotBoot` checks the second fix.
