# A guest with a firewall was not told that a move had ended its connections

**Found by** the review of cf2d4c0.

**How it showed.** With a stateful firewall, a silent outward connection stayed open in the guest after a move.

**Cause.** The reset was provoked with one bare SYN, which connection tracking drops. The next pause then overwrote the table.

**Fix.** The table also has the numbers of the guest's latest segment on each connection, and the probe is a keep-alive with those. It is repeated each second until the guest speaks, ten times at most, and stays in the table until then. The table is completed after the guest has stopped, so a connection that was made during the pause is in it too.

**Cost.** 8 KiB at the end of the reserve, which the previous release leaves as zeros. A guest with a firewall that arrives from a supervisor of that release is still not told. A map is updated for each outward segment.

**Since then** a move [keeps these connections](move-resets-outward-connections.md), and the probe is for one whose holder is lost.
The case that first showed the bug wants a reset after a plain move, while the server and the holder are well. That would now break a promise, so the case fails and must.

**Tests.** `TestAGuestWithAFirewallIsResetOnlyOnceItsConnectionIsLost` takes its place, with the same guest and firewall. The connection must outlive two moves, and be reset once its holder's node has crashed. It fails with the bare SYN.
`TestAMoveResetsASilentConnectionThroughAFirewall` checks the probe alone.
