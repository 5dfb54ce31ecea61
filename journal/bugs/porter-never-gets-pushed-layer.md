# A site's first node never got a large pushed layer

**Found by** the review of cf2d4c0.

**How it showed.** The node was down during a rollout. It then read its partial file over and over, and logged nothing.

**Cause.** The porter always took the path for fetching from other sites, which gives way each second if a neighbour has the layer. Each try began by reading what it had.

**Fix.** Copying from neighbours is one job on every node, and the porter's is another, only for layers that its site lacks.

**Cost.** None.

**Test.** `TestThePorterCopiesALayerThatItsSiteHasLikeAnyOtherNode` in the depot.
