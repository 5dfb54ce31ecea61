# A redirected caller hangs if its source port was used just before

**Found by** a tester of the clients. It is open.

**How it shows.** With a DNAT to the port of `connect`, about 1% of redirected callers hang while connecting, if others also came straight to the port in the last two minutes. Nothing is printed, and no data is lost.

**Cause.** Conntrack still has the direct connection from that source port, so NAT gives the redirected one another. The listener [completes a handshake by dialing](redirected-port-never-answers.md) the port that the caller's socket has, which NAT does not take back to it.

**Why it is open.** The listener never sees the SYN, and only a privileged process may ask conntrack for the new port. Dialing every port would disturb other programs. A plain accept would bring back [loopback-open-to-all](loopback-open-to-all.md), or drop the input of a client that writes and closes. These were judged by reading, and none was built. A proxy in place of the DNAT avoids the bug.

**Test.** `TestALoopbackPortFindsARedirectedCallerWhosePortAnotherHasUsed`, which is expected to fail.
