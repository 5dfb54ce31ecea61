# A loopback port that is reached through NAT never answers (open)

**Found by** a tester of the fixes to clients.

**How it shows.** With a DNAT from 127.0.0.1:80 to the port of `connect`, a client hangs while connecting, and nothing is printed. No data is lost.

**Cause.** The fix of [loopback-open-to-all](loopback-open-to-all.md) finds callers by their sockets' destination, which is the address before NAT.

**Options, of which none was built.** Conntrack knows the true destination, but asking it takes privilege. Dialing every socket that is connecting would send SYNs to unrelated programs. It could also take a stranger for the owner, since sockets with different destinations can share a source port.

**Test.** `TestALoopbackPortFindsACallerThatWasRedirectedToIt`, which is expected to fail.
