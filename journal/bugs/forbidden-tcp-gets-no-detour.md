# A rule that forbids only TCP between two neighbours gets no detour

**Open. Found by** [the check of the promises](../promise-check-in-version-4.md) at c8d4805, with a routing rule for TCP alone on a site's leader and one other node.

**How it shows.** The leader takes the other node for silent, and after `failover_after` for gone. Its desktop is rebooted elsewhere, moves that name it wait, and no alarm names the path.

**Cause.** Knocks are UDP, and are answered. `way.dialFailed` concludes that only they pass if one was answered at least 600 ms before the end of a dial that failed. A dial that hangs shows that, and one that fails at once never can.
A firewall that rejects TCP with an ICMP message should act alike, and was not tried.

**A fix that has not been tried.** Count from the first of a series of failed dials, and not from the start of each. A path that is cut twice in quick succession must not pass for a firewall.

**Test.** `TestARuleThatForbidsOnlyTCPBetweenNeighboursIsGoneRound`.
