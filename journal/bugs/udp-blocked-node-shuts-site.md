# One node that gets TCP and no UDP keeps moves out of its site

**Found by** a tester of the core.

**How it shows.** A firewall drops UDP to one node of the destination, which is neither the leader nor the new host. A move pauses the desktop 20 times for 250 ms, and is refused in words that blame a sound node. There is no alarm. If the node loses TCP too, the move arrives.

**Cause.** Heartbeats and replication use TCP, so the attempt lists the node. SEAL is a datagram, and READY waits for every peer that is not ailing. A node that loses all its pings never ails, since the monitor counts only paths that answer.

**Fix.** A node ails with `lossy-port` once it has held its lease for 5 s, which takes only TCP, and no ping to any of two or more partners has been answered. That raises the alarm, and moves into the site [leave it out](second-fault-in-cutover.md).
Repeating SEAL over TCP would have listed a peer that hears no RELEASE.

**Cost.** None in a sound site. In a site of two nodes, neither can tell whose fault it is, so neither ails.

**Test.** `TestASiteTakesAMoveWhileOneOfItsNodesGetsNoDatagrams`, in the simulation.
