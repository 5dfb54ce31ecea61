# An uneven site was thought to have no room for a second failure

**Found by** a review of 044f7a6, which saw nodes stay at 0, 78 and 72 desktops after a failover.

**What was tried.** In the simulation, full sites of three and of five nodes lost three nodes in turn, each after the last had returned. Every desktop ran again each time, with no change to the product.

**Why.** A site admits only what fits on all of its nodes but one, wherever that runs. A failover looks for memory on every node, and recruits one that has no replica (D6). So levelling would make no room.
While the first node is still away, a full site does lack the memory, and its desktops must wait. Desktops of mixed sizes were not tried.

**Test.** `TestAFullSiteThatAFailoverHasLeftUnevenCanFailAnotherNodeOver`.
