# A guest got only the first message of a zone transfer

**Found by** a tester of the fixes to clients.

**How it showed.** A guest that asked 10.0.2.3 for a zone got one record of three, and waited for the rest.

**Cause.** Failover between name servers took each answer to be one message.

**Fix.** For AXFR and IXFR, the node finds a server that answers, asks it again, and joins the guest's connection to that one.

**Cost.** The server sees each transfer begin twice. Later questions on that connection go to the same server.

**Tests.** `TestAGuestGetsEveryMessageOfAZone` and `FuzzAsksForZone`.
