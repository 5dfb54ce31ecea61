# An imported desktop was left with one copy of its layer

**Found by** a tester of the core.

**How it showed.** An imported desktop moved to a site where only its host had room for its private layer. The old site gave up its standby, and collected its three copies. There was no alarm, and the disk was lost with the host's.

**Cause.** A move needed the layers only at its keeper. Collection was content if any one node of a site had a layer.

**The fix.** [Two nodes must vouch for a layer](../layer-copies.md) before a desktop comes, and before another site collects or erases its copies. That also covers a standby that a quota evicts. `status` has an alarm for a desktop with fewer.
A desktop that is created or recovered waits for the same proof before its first boot, and until then so does `disk serve`. Waiting in the API instead would have fetched images for orders that are then refused, and to a node that need not be a replica. Later boots do not wait, since a failover may have only one node left with room.

**Cost.** The first move of an image to a site also waits for one copy over the LAN, and for its check. Any other transfer waits for one handshake on the LAN, at most every 5 s for each image. Neither is in the freeze. A site with room on only one node now refuses the move. A first boot waits likewise, and at such a site until a second node has room.

**What is left.** The dry run does not foresee a refusal for want of a second copy, since only a try shows who can store a layer. The simulation has no invariant for collection.

**Tests.** `TestASecondCopyIsProvedOrRefused`, `TestALayerIsScarceUntilTwoNodesOfItsSiteSayThatTheyHaveIt`, and on real nodes `TestANewDesktopWaitsForASecondCopyOfItsLayers`, `TestARecoveredDesktopWaitsForASecondCopyOfItsLayers` and `TestASitesDrainWaitsForASecondCopyOfEachLayerThatLeft`.
