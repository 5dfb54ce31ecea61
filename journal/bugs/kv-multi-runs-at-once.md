# A write in a discarded transaction took effect

**Found by** a [comparison with Redis](../conformance.md), and shown on real nodes by a review of 044f7a6.

**How it showed.** After `MULTI`, `SET balance 0` and `DISCARD`, the balance was 0. A client library reported a failed transaction whose writes had all been made.

**Cause.** The store took `MULTI` for any unknown command, and ran what followed. Clients send a whole transaction before they read the first answer.

**Fix.** From `MULTI` on, a connection's commands are refused until `EXEC`, which fails with `EXECABORT`, or `DISCARD`. One byte of the connection's state says so, and moves with it. Real transactions would need a queue for each connection in the desktop's memory.

**Cost.** None.

**Test.** `TestNothingInATransactionRuns`.
