# A loopback port swallowed the input of a client whose TTL was 255

**Found by** a tester of the fixes to clients.

**How it showed.** With `net.ipv4.ip_default_ttl=255`, a script wrote a request and closed. It was lost, and nobody was told.

**Cause.** `IP_MINTTL` cannot drop such a SYN, so the kernel put the connection in a queue that nothing reads.

**Fix.** The listener fills that queue with a dead connection of its own. The kernel then ignores every SYN, and such a client is served like any other.

**Cost.** Where a firewall drops that connection, listening begins 2 s later.

**Test.** `TestALoopbackPortHearsAClientOfTheHighestTTL`.
