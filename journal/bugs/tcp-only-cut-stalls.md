# A cut of TCP alone stalled writes for 6 to 8 s

**Found by** a tester, who dropped TCP from a site's leader at a host. The manual gave 3 s.

**Cause.** Only a dial counted against the way, and only after it had failed or waited 2 s. A lane whose open connection was stuck tried new ones, but those were not counted. So nothing was noticed until the connection had been silent for 6 s.

**Fix.** A stuck lane [asks for a probe](../detours.md#faults-that-spare-udp), and so does a dial that has waited 200 ms. On real nodes both ends had their detour after 0.75 s, which is within the lease.

**Cost.** That of [the probes](rejected-tcp-reboots-desktops.md).

**Tests.** `TestAWayThatTakesOnlyKnocksIsLeftForOneThatTakesConnections`, and `TestAFirewallThatDropsOnlyTCPBetweenNeighboursIsGoneRound`.
