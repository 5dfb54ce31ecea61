# A recovery deleted a later checkpoint that the operator was not shown

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a standby's keeper has the latest checkpoint, and is down while the desktop is recovered from its peers'. It returns, and deletes its own.

**Cause.** A node removed its checkpoint once the desktop was resident, or its folder once it was no longer a replica.

**Fix.** The record keeps which checkpoint was used, and a node of any site that has a later one sets that aside. A first try set aside the folder of every node that was down, which raised an alarm for checkpoints that were the same.

**Cost.** One more field in a recovered desktop's record and sightings. A later checkpoint that `--from` passed over is set aside too.

**Test.** `TestALaterCheckpointOnANodeThatMissedTheRecoveryIsSetAside` and `TestALaterCheckpointAtAnotherSiteIsSetAside` in the simulation.
