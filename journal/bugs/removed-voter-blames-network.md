# A restored site that waited for a removed voter blamed the network

**Found by** a tester.

**How it showed.** A site was restored from before `node remove`. Its alarm said to check the network, and the plan of `site recover` said that the removed node might return.

**Cause.** The old ledger has the node as a voter. The alarm probes only the nodes in the roster, and had no advice for any other.

**Fix.** The alarm says that the roster no longer has the node, and names `site recover`. The plan expects only members to return. The site still waits, since the other two disks alone may lack entries.

**Cost.** None.

**Test.** `TestThePlanExpectsNoRemovedNodeToReturn`. The alarm was checked by hand.
