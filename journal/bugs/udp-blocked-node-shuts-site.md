# One node that gets TCP and no UDP keeps moves out of its site

This is open.

**Found by** a tester of the core.

**How it shows.** A firewall drops UDP to one node of the destination, which is neither the leader nor the new host. A move pauses the desktop 20 times for 250 ms, and is refused in words that blame a sound node. There is no alarm. If the node loses TCP too, the move arrives.

**Cause.** Heartbeats and replication use TCP, so the attempt lists the node. SEAL is a datagram, and READY waits for every peer that is not ailing. A node that loses all its pings never ails, since the monitor counts only paths that answer.

**What a fix needs.** None has been tried. A node that is up and answers no ping must ail, or SEAL must be repeated over TCP.

**Test.** `TestASiteTakesAMoveWhileOneOfItsNodesGetsNoDatagrams`, in the simulation.
