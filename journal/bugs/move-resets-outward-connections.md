# A move resets a guest's outward connections

**Found by** the review of cf2d4c0.

**Status** open.

**How it shows.** After a move, or a restart of the host's daemon, each TCP connection that the guest had opened to the outside is reset. The guest is told at once, and can connect again. Connections to the guest are not affected.

**Cause.** The far end knows the connection by the old node's address and port, and its kernel socket belongs to that node's daemon.

Nothing is lost unseen: both ends get an error, and neither takes a part for the whole.

**Why no fix is possible for a move.** The far end is not ours, and it takes and sends a connection's segments only at the address that opened it. So after the move, some machine must still own that address and forward them. There are three candidates:

| Who keeps the address | Why not |
|---|---|
| The new node, with `TCP_REPAIR` | Answers are routed to the old node whatever the new one does. Sites share no addresses, and Driftdesk controls no routes. |
| The old node, as a relay | A move exists so that a node or a site can be emptied and switched off. The connection then ends at that moment instead, or the drain waits for ever on one idle connection. Until then every byte crosses the uplinks that the move was meant to relieve, and a node that no longer owns the desktop sends in its name. |
| One fixed exit for each desktop | The same, for all its traffic from the start, and a site that is cut off from that exit can no longer reach its own servers. |

The last two would save connections while the first node lasts. They are a new data path between sites, not a repair, and no code was written for them.

**A daemon's restart** could be survived, if the guest's supervisor held the sockets. The daemon holds them so that the lease, `guest_allow` and the uplink's schedule are enforced outside the guest's own processes, and the bytes that it has read and not yet passed on die with it. Keeping both needs acknowledged, replayable streams between the two, and a keeper of the sockets that outlives the daemon. That has not been tried.

A tunnel inside the guest that follows a change of address, such as WireGuard, should keep its connections today.

**Test.** `TestAnOutwardConnectionOutlivesAMove` is expected to fail.
