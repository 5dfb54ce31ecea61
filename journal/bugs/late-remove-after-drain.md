# A late node remove locked a node out after a later drain

**Found by** the review of cf2d4c0.

**How it showed.** The last call of `node remove` was held up, and the operator ran `node drain`. The call then arrived, and the node was locked out for good, against the manual's table.

**Cause.** That call only checked that the node was being removed and was empty, and a removal stays a removal when a drain follows it.

**Fix.** The lock-out is refused unless the latest order for the node's drain is a removal, which the ledger's marks already tell. The emptying goes on as before.

**Cost.** A `node remove` that is still waiting when someone drains the same node must be run again.

**Test.** `TestALateRemovalIsRefusedAfterADrain`.
