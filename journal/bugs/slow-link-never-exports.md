# An export over a slow link never finished

**Found by** a tester.

**How it showed.** Under about 1.7 Mbit/s an export began afresh every five seconds, and then exited with 4. So did five of six exports that shared 10 Mbit/s.

**Cause.** HTTP/2's health check counts whole frames, and gave a ping four seconds. A frame of 1 MiB takes longer than that, and the ping's answer waits behind it.

**Fix.** The client judges a connection by bytes: it is dead after five seconds in which none has come, and no upload that waits for the link has advanced. Pings only give it something to hear. A node judges its clients in the same way, with 30 s. Smaller frames would have cost the nodes more work, and left the ping behind the queue.

**Cost.** A deadline for each read of an API connection. A node that is paused in a large upload is given up on five seconds after its buffers have filled.

**Test.** `TestAFrameMayTakeLongerThanANodeMayBeSilent` and `TestAClientIsDroppedForSilenceAndNotForASlowFrame`.
