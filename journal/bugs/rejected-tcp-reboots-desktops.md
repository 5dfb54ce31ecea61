# TCP resets between two neighbours rebooted healthy desktops

**Found by** a tester, with `reject with tcp reset` on a host for TCP from its ledger's leader.

**How it showed.** No detour was taken. The host's desktop was held within 2 s, and rebooted elsewhere after 32 s.

**Cause.** A refused dial counted as an answer, since a daemon that restarts refuses too. Knocks are UDP, and passed.

**Fix.** [Only a way's own probe decides](../detours.md#faults-that-spare-udp), and any failed dial asks for one. A daemon that is down refuses a third node as well, and a firewall does not.

**Cost.** A failed or slow dial causes one more connection, if its peer answers knocks. So does each direct knock that is answered during a detour.
A refused dial still fails at once, so that a restart stalls nobody. So do those that a firewall refuses before the detour is found.

**Tests.** `TestAWayThatAnswersKnocksAndRefusesConnectionsIsGoneRound`, `TestAWayThatLacksOnlyTheAPIIsGoneRound`, and on real nodes `TestAFirewallThatResetsTCPBetweenNeighboursIsGoneRound`.

**A wrong turn.** The finder first kept one port for all its probes. By reading, a slow dial to the peer port would then end a detour round a filter on the API. It now keeps what the direct way lacked apart from what a caller suspects.
