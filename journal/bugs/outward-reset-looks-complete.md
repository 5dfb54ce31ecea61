# A server's reset reached the guest as a clean end of data

**Found by** a tester.

**How it showed.** A server sent half an answer and reset the connection while the guest's upload was waiting. About half the time the guest read the half and then a clean end.

**Cause.** Linux reports a reset once. If the daemon's blocked write took it, its read returned the end of the data.

**Fix.** `hangup.TCP` remembers the write's error, and gives it to a read that finds the socket dead. `connect` uses it for its local sockets too. The first version still failed about once in thirty: the writer had already closed the socket, so the reader could not ask whether it was dead. A socket that this end has closed now counts as dead.

**Cost.** One system call at the end of a connection.

**Test.** `TestAResetThatAWriteHasMetIsNotTheEndOfTheData`. `TestAServersResetIsNeverTheEndOfItsAnswer` covers the whole path, but meets the race only now and then.
