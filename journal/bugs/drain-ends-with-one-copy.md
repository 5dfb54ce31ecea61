# A site's drain ended while a disk's layer was on one node of its new site

**Found by** a tester.

**How it showed.** An imported desktop was drained away, its old site was removed at once, and its new host's disk failed. The peers had only parts of its private layer.

**Cause.** A move waits for the layers only at the node that receives it, and the drain did not wait for the peers.

**Fix.** A site's drain is not done while a layer that it has, and that another site's desktops use, is on only one node there. Making the cutover wait for the peers would have slowed every first visit, to guard against the loss of both a site and a node.

**Cost.** The drain ends a second or two later.

**Test.** `TestASitesDrainWaitsForASecondCopyOfEachLayerThatLeft` on real nodes.
