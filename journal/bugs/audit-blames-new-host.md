# The audit failed on a fault that met a desktop's new host

**Found by** the review of cf2d4c0, with the audit's seed 7741.

**How it showed.** A move named a node, which was paused for longer than `failover_after` just after its peers had logged OPEN. The desktop booted elsewhere, and the audit reported three violations.

**Cause.** The nodes kept their rules. The audit excuses a fault at the new host, but knew that host only from the move's list of replicas, which no answer had carried. The manual did not say that the destination counts as the host before it has run.

**Fix.** The audit also takes the node that an arrived move named. A tester then met what looked like the same with a move that named only a site, so it now also notes which nodes had a process waiting for the memory. docs/guarantees.md has the case. The stop itself has no fix: see [host-fails-in-freeze](host-fails-in-freeze.md).

**Cost.** None.

**Test.** `TestAFaultAtTheNodeThatAMoveNamedAndReachedIsAFaultAtTheOwner` and `TestAFaultAtTheNodeWhoseProcessWaitedIsAFaultAtTheOwner` in tools/audit/check.
