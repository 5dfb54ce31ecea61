# A standby of a larger disk put its whole site out of use

**Found by** the review of cf2d4c0.

**How it showed.** A desktop was recovered with its disk's older size. Its standby at another site held blocks beyond that end, could not be opened, and all three nodes reported that their disks had failed.

**Cause.** The store's error counted as the node's, and not as the replica's.

**Fix.** Such a replica is treated as damaged. A damaged standby now loses only its replica, and keeps its checkpoint, since all three nodes are hit at once. A manifest records its disk's size, and a recovery grows the disk back to that. A first try made the error `ErrDamaged` in the store, which a test rightly forbids: the files are sound.

**Cost.** The standby's disk is sent again. One more field in manifests and in `Adopt`.

**Test.** `TestAStandbyWhoseDiskShrinksKeepsItsNodesUpAndItsCheckpoint` in the simulation.
