# A loopback port that is reached through NAT never answered

**Found by** a tester of the fixes to clients.

**How it showed.** With a DNAT from 127.0.0.1:80 to the port of `connect`, a client hung while connecting, and nothing was printed. No data was lost.

**Cause.** The fix of [loopback-open-to-all](loopback-open-to-all.md) found callers by their sockets' destination, which is the address before NAT.

**Fix.** If the port has ignored more SYNs than it finds callers, it also dials the machine's other connecting sockets. NAT takes that SYN back to one that was redirected, and the kernel refuses the rest. A port on which anything listens is left out, so no other program gets a connection.
Sockets with different destinations can share a source. So a connection counts as a socket's only if `SO_ORIGINAL_DST`, which needs no privilege, gives that socket's destination, and the socket has stopped waiting.

**Rejected.** Listing conntrack's table takes privilege.

**Cost.** After a SYN that is unexplained, one dial for each socket that is connecting. A client in another network namespace, or whose source is translated too, has no owner that can be found, and is still not answered. The kernel can [translate it unasked](nat-caller-with-reused-port-hangs.md).

**Tests.** `TestALoopbackPortFindsACallerThatWasRedirectedToIt`, `TestARedirectedStrangerDoesNotPassForASocketWithItsSource` and `TestOtherProgramsSocketsAreDialedOnlyForASYNThatIsUnexplained`. `TestACallerWhoseSourceIsTranslatedIsAnsweredOrRefused` shows what is left, and is expected to fail.
