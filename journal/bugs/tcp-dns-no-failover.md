# A guest's DNS over TCP stayed with a name server that failed

**Found by** a tester of the clients.

**How it showed.** The first of two name servers answered SERVFAIL. A name whose answer does not fit a datagram failed in the guest 15 times of 15, while the node's own resolver found it.

**Cause.** The guest's TCP connection was joined to the first server that accepted it, and no answer was read. A server that accepted and then hung had the same effect.

**Fix.** The node reads each question from the stream, and asks the servers in turn by the same code as for UDP. If none answers, the connection is reset.

**Not used.** Putting a server that declines last. One name's SERVFAIL says nothing of the next, and the first lookup would still fail.

**Cost.** Each question over TCP has its own connection to a server, and gets one message back. So a zone transfer must go to the real server, and not to 10.0.2.3.

**Tests.** The TCP rows of `TestAGuestsQuestionGoesToEachNameServerInTurn`, and `TestAGuestThatHasClosedItsHalfStillGetsItsAnswerOverTCP`.
