# `node remove` erased a standby from all three nodes

**Found by** the review of cf2d4c0.

**How it showed.** The only spare node was short of disk. `node remove` succeeded, and the standby was gone from the two nodes that stayed too, although its desktop's site was dead.

**Cause.** A removal placed a standby afresh, and gave it up if that failed. Even when it succeeded, the old copy went before the new one was made.

**Fix.** A removal now only changes the keeper. A spare then replaces each replica as it does a resident's, under R5, and the removal waits and says why if there is none.

**Cost.** A removal can wait for room for a standby that is only a cache.

**Test.** `TestARemovalWaitsForANodeWithRoomAndGivesUpNoStandby` in the ledger, and `TestRemovingEveryNodeOfAStandbyKeepsItsCheckpoint` in the simulation.
