# A rule that forbids only TCP between two neighbours got no detour

**Found by** [the check of the promises](../promise-check-in-version-4.md) at c8d4805, with a routing rule for TCP alone on a site's leader and one other node.

**How it shows.** The leader takes the other node for silent, and after `failover_after` for gone. Its desktop is rebooted elsewhere, moves that name it wait, and no alarm names the path.

**Cause.** Knocks are UDP, and are answered. `way.dialFailed` concludes that only they pass if one was answered at least 600 ms before the end of a dial that failed. A dial that hangs shows that, and one that fails at once never can.
A firewall that rejects TCP with an ICMP message should act alike, and was not tried.

**Fix.** Failed dials that begin within 2 s of each other count as one, from the start of the first. One that is answered, or refused, ends the series.
A path that is cut twice within such a series can pass for a firewall. That costs a detour until the next direct dial, 2 s later.

[A way's own probe](../detours.md#faults-that-spare-udp) has since replaced that rule.

**Test.** `TestARuleThatForbidsOnlyTCPBetweenNeighboursIsGoneRound`. Before the fix it found no detour in 20 runs of 20.
