# The last step of a removal locked out a node that was not empty

**Found by** a tester of the operator's tools, through the API.

**How it showed.** `ExpelNode` with `only_if_emptied` succeeded while the node's removal waited for a disk that it had set aside.

**Cause.** It counted desktops and replicas, and not the standbys, layers and folders that a removal also waits for.

**The fix.** It requires the drain to be done, and names the obstacles otherwise. That costs nothing.

**Test.** `TestANodeIsNotLockedOutAsEmptyWhileItsRemovalWaits`.

**A first fix was not enough.** That test still failed, since a node that has just started takes a second to tell the ledger what it has aside. A removal now asks the node whether it has.
