# A restored disk boots though another site has a later checkpoint

**Found by** an outside check of the promises at 044f7a6.

**Status** open, and not yet attempted.

**How it shows.** The desktop boots from the backup, and the later checkpoint is set aside only when something would replace it.

**Cause.** The review compares epochs, and no positions of disks.

**The fix to try.** Have answers to the review carry each checkpoint's position, and hold a disk that is behind one until an operator chooses.

**Test.** `TestARestoredDiskThatIsBehindItsCheckpointWaitsForAnOperator`.
