# `connect` never got through a proxy that is slow to open a tunnel

**Found by** a tester of release 6, with a proxy that takes 2.5 s for each CONNECT.

**Cause.** All the steps that open a WebSocket had the 2 s that were meant for one step of the UDP handshake.

**Fix.** They have 10 s until one has opened, and then twice what the last took, but at least 2 s. To allow 10 s always was turned down. An attempt that waits also puts off the next, and the kernel repeats a lost SYN only after 1, 3 and 7 s, so users would come back later from a cut.

**Test.** `TestConnectNeedsNoUDP` ends with such a proxy.

**What is left.** A proxy that was quick and turns slow is given up on, until `connect` is started again.
