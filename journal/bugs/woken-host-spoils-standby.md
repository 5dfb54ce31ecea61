# A host that woke late replaced a good standby with its stale memory

**Found by** [repeating the audit](../withheld-cores.md#repeating-cis-audit), under the rule `ready`.

**How it showed.** A node was paused for 8 s, 30 ms into a desktop's cutover. The desktop rebooted on a neighbour and moved away, and that neighbour kept the standby.
After the node woke, `desktop ready` said that the standby lacked 246 kB. Within a second the keeper fetched all 256 pages of memory "from another node of the site", and the move back sent 1,292 kB. It arrived with matching checksums, so this costs only bytes, and an answer that is soon out of date.

**Cause,** by reading and by the logs' order. A copy's version was the time of its last change. When its attempt ends, `freeze` puts the last delta into the host's own copy, and a host that has stood still does so after everything that others did meanwhile.
Its copy of the earlier boot is then the site's newest. It offers to hand that over, and the keeper gathers it.

**Fix.** A source dates what it puts into its copy by when it last read pages to send. That covers a last delta, a round's pages and what is kept after leaving.
Dropping a late last delta would have mended only the first. Dating a copy by when its host began would let the copy of an abandoned move inside the site outrank the host's for good.

**What is left.** A host that wakes, and reads more pages before it learns that it has been replaced, still looks newest. That too costs only bytes.

**Test.** `TestAHostThatStoodStillDoesNotReplaceALaterCopy`, on three shelves. The audit's own case showed once, and was not reproduced.
