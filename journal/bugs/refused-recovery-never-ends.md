# A refused recovery closed a site to that desktop

**Found by** the review of cf2d4c0.

**How it showed.** A site lost the race to recover a desktop, and heard of its deletion before the refusal. It then refused that desktop for good.

**Cause.** The purge gave up the replicas and kept the recovery, which only a record with replicas could drop.

**Fix.** A purge ends the recovery. A purge from before an orphan's own epoch no longer takes that last copy.

**Cost.** None.

**Test.** `TestARefusedRecoveryEndsAlthoughItsStandbyHasBeenPurged` and `TestALatePurgeSparesAnOrphanFromAfterTheRestore`.
