# A host that woke late replaced a good standby with its stale memory

**Status** open, with no test.

**Found by** [repeating the audit](../withheld-cores.md#repeating-cis-audit), under the rule `ready`.

**How it showed.** A node was paused for 8 s, 30 ms into a desktop's cutover. The desktop rebooted on a neighbour and moved away, and that neighbour kept the standby.
After the node woke, `desktop ready` said that the standby lacked 246 kB. Within a second the keeper fetched all 256 pages of memory "from another node of the site", and the move back sent 1,292 kB. It arrived with matching checksums, so this costs only bytes, and an answer that is soon out of date.

**Cause,** by reading and by the logs' order. A copy's version is the time of its last change. When its attempt ends, `freeze` puts the last delta into the host's own copy, and a host that has stood still does so after everything that others did meanwhile.
Its copy of the earlier boot is then the site's newest. It offers to hand that over, and the keeper gathers it.

**Why it is left.** It needs a long stop of a host in the middle of sending, and showed once, too late to reproduce before the release. Dropping a late last delta would mend this one path, but a round's pages take the same way.
The whole kind goes if a copy is dated by when its pages were read, or by the epoch before the time.
