# A move resets a guest's outward connections

**Found by** the review of cf2d4c0.

**Status** open.

**How it shows.** After a move, or a restart of the host's daemon, each TCP connection that the guest had opened to the outside is reset. The guest is told at once, and can connect again. Connections to the guest are not affected.

**Cause.** The far end knows the connection by the old node's address and port, and its kernel socket belongs to that node's daemon.

**Why it is not fixed.** TCP cannot change an end's address, and sites share no addresses or routes. So a connection could go on only through its first node:

| Option | Why not |
|---|---|
| Relay through the first node | The desktop would depend on every node where it opened a connection, so no drain could finish. Its traffic would cross the shared links twice. The bytes in the router's stack and in the relay would have to move within the freeze. A crash of that node's daemon would still reset it. |
| One fixed exit for each desktop | The same detour for all traffic, and one more node whose failure cuts the desktop off. |
| Move the socket with `TCP_REPAIR` | It needs root, and an address that can move between sites. |

Each is a new feature, and none has been tried. A tunnel inside the guest that follows a change of address, such as WireGuard, should keep its connections today.

**Test.** `TestAnOutwardConnectionOutlivesAMove` is expected to fail.
