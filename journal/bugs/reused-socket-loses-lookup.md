# A DNS query was lost if its socket was reused as its flow ended

**Found by** a tester. The fix of [lookups-use-up-flows](lookups-use-up-flows.md) made it likely.

**How it showed.** Of 450 queries on sockets that were reused about 500 ms after an answer, 5 or 6 were lost. None was at 300 or 700 ms.

**Cause.** The supervisor and the daemon each ended an idle flow by a timer of its own, and the daemon's ran out first. A query that was on its way between them, or had just reached the supervisor's socket, went with the flow.

**Fix.** The daemon waits 2 s longer, so the supervisor decides. That closes its socket only while it is empty and no datagram is being delivered, so a later one begins a new flow. This holds for all UDP. The same run then lost none of 450.

**Cost.** A lock for each datagram from a guest.

**Test.** `TestTheDaemonsEndOfALookupOutlastsTheGuests` and `TestAFlowThatExpiresLosesNoDatagram`.
