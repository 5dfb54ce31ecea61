# A failed connection on a unix socket ended cleanly

**Found by** the review of cf2d4c0.

**How it showed.** A reboot gave the client a clean end of data.

**Cause.** Only TCP sockets were reset. Linux resets a unix socket only if it is closed with input unread.

**Fix.** `connect` peeks at the client's input, and leaves the latest byte in the socket until the answer is whole.

**Status** open for a client that has sent nothing, or whose latest write fills a quarter of its send buffer ([unix-upload-hangs](unix-upload-hangs.md)). Its socket has no input to leave unread, and Linux has no other way to put an error on the peer of a unix stream. Holding the socket open instead would hang that client.

**Cost.** A second system call and a copy for each read from a unix socket.

**Test.** `TestOnlyAWholeAnswerEndsCleanly`, and for what is open `TestAUnixClientThatHasSentNothingIsReset`.
