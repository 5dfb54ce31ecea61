# A failed connection on a unix socket ended cleanly

**Found by** the review of cf2d4c0.

**How it showed.** A reboot gave the client a clean end of data.

**Cause.** Only TCP sockets were reset. Linux resets a unix socket only if it is closed with input unread.

**Fix.** `connect` peeks at the client's input, and leaves the latest byte in the socket until the answer is whole.

**Status** a [limit](../assumptions.md) for a client that has sent nothing, or whose latest write fills a quarter of its send buffer ([unix-upload-hangs](unix-upload-hangs.md)). `connect` reports the failure on its standard error, and the client reads a plain end. No fix is possible from the listener's side. A reader of a unix stream gets an error only if its peer is closed with input unread, or before it was accepted, and only the client can put input there. These were tried on Linux 7.3, for a client that had sent nothing:

| Before the close | The client reads |
|---|---|
| `SO_LINGER` of zero | A plain end |
| `shutdown`, of the reading half or of both | A plain end |
| An urgent byte, or a descriptor, left in flight | A plain end |
| Sending to the socket's own address, to make input | A plain end, since that fails with `EISCONN` |
| Setting `SO_ERROR`, or connecting to `AF_UNSPEC`, which resets a TCP socket | A plain end, since both are refused |

A client with a small buffer has the one byte that could be kept, but the whole of its last write stays charged to it while that is unread. Linux then never tells it that it may write, and nothing shows whether it wants to. So the choice is between a plain end after a failure and a hang with none. Never closing the socket would hang the client too.

Giving up unix sockets for loopback TCP would end the case, but would break the programs that use them as the last release documents. So that was not done.

**Cost.** A second system call and a copy for each read from a unix socket.

**Test.** `TestOnlyAWholeAnswerEndsCleanly`, and for what is left `TestAUnixClientThatHasSentNothingReadsAPlainEnd`.
