# A port that dropped only large packets rebooted its desktops

**Found by** the review of cf2d4c0, as what [an earlier fix](host-without-peers-never-resigns.md) left.

**How it showed.** A host's port dropped packets of over 1,400 bytes. Its desktops' writes waited for `failover_after`, and they then booted on peers. Between sites, moves hung.

**Cause.** Knocks and a probe's connection are small, so the way counted as sound. A stream never broke either, since its peer's keepalives went on arriving.

**Fix.** A connection that stalls, or a slow handshake, asks for trials of its path. Each is a knock of the largest size and an echo of a whole TCP segment. If four pass in small packets and none in large ones, the path is narrow.
Its connections are then made again with segments of 536 bytes, and its datagrams go in three pieces. `status` has an alarm. One trial that passes in large packets ends all that.
The last burst of a move is followed by one large knock, which finds a path that drops only large datagrams.

**Rejected.**

- A detour. No third node is a way round a node's own port.
- Large knocks alone. They would pass a switch of 1,500 bytes between nodes that are set to 9,000, where TCP does not.
- The kernel's `tcp_mtu_probing`. It is a setting of the whole machine, takes seconds, and does nothing for datagrams.

**Cost.** A stall costs one more connection, at most twice a second inside a site and once in 3 s between sites. A cutover sends one more packet. A narrow path carries 7% more bytes by TCP, and 17% more in datagrams.
Writes wait for most of a second while the fault is found. A transfer under way is broken and resumed.

**Not covered.** Both ends need protocol version 5. Commands and users' connections that cross such a port still need large packets, and the site does not drain the node by itself.

**Tests.** `TestABurstFindsAPathThatDropsOnlyLargeDatagrams`, `FuzzPieces`, and on real nodes `TestAPortThatDropsLargePacketsRebootsNobody`.
