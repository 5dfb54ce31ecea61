# A node with a dead clock refused calls for other sites

**How it showed.** A node booted in the year 2000. Each call that it passed on failed as unauthenticated, and clients took that as final.

**Cause.** It checked other nodes' certificates as a client does, dates and all. It also took its own certificate for one from a clock that was ahead, so a signer replaced it with one that ended in 2000.

**Fix.** Between nodes no date is checked, on the API's port as on the other. A failed check of the authority there is now "unavailable", so the client tries another node.
A node whose date is before its cluster was made renews no certificate, for itself or for others. One that is five minutes from all its partners raises an alarm.

**Cost.** A node whose certificate has ended can be reached through other nodes. The roster still says who belongs.

**Tests.** `TestANodePassesCallsOnWhateverItsDate`, `TestANodeWithADeadClockKeepsItsCertificate`.
