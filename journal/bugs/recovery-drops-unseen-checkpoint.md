# A recovery deleted a later checkpoint that the operator was not shown

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a standby's keeper has the latest checkpoint, and is down while the desktop is recovered from its peers'. It returns, and deletes its own.

**Cause.** A node removed its checkpoint once the desktop was resident, or its folder once it was no longer a replica.

**Fix.** The record keeps which checkpoint was used, and a node with a later one sets that aside. A first try set aside the folder of every node that was down, which raised an alarm for checkpoints that were the same.

**Cost.** One more field in the record. A node at another site that was down still gives its own up at the next checkpoint.

**Test.** `TestALaterCheckpointOnANodeThatMissedTheRecoveryIsSetAside` in the simulation.
