# A checkpoint that an operator had given up stopped a later boot

**Found by** `TestRandomRestoresLoseNoLaterCheckpoint`.

**How it showed.** A restored desktop booted after `site recover`. Its next failover, at any later time, left it stopped for being behind a checkpoint.

**Cause.** The operator's leave cleared only the checkpoints that the review had found by then. One that it found afterwards stayed on record until some failover read a disk.

**Fix.** The leave covers the whole review. The checkpoint is set aside as before, and there is no cost.

**Test.** `TestACheckpointThatAnOperatorHasGivenUpStopsNoLaterBoot`.
