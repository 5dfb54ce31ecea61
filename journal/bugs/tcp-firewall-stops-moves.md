# A firewall that dropped only TCP between one node and another site stopped its moves

**Found by** a tester with nftables. A desktop on that node could not be moved, and calls about it from the other site failed.

**Cause.** There were two. Knocks are UDP, so they could choose a third node that the same firewall stops. And only a dial to the peer port that had given up counted against the direct way, so a call to the API, or a layer's dial with its 10 s of patience, found no [detour](../detours.md).

**Fix.** Any dial counts once it has waited 2 s. If a detour then takes no connection either, the third node is sought in the other site, since the firewall is at one end.

**Cost.** Each pair of nodes takes up to about 8 s to learn this, when it first needs a connection.

[A way's own probe](../detours.md#faults-that-spare-udp) has since replaced that rule.

**Test.** `TestAFirewallThatDropsOnlyTCPBetweenSitesIsGoneRound`.
