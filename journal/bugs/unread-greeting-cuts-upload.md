# An upload to a port was cut if its client had left the server's greeting unread

**Found by** a tester of the clients.

**How it showed.** A client on a unix socket wrote 300,000 bytes and closed with no error. A slow server in the guest got 14,200.

**Cause.** Linux reports such a close as a reset, which was passed on at once.

**Fix.** On a unix socket it counts as the end of the data. A client there has no way to abort, and all that it wrote comes first.

**Cost.** None.

**Test.** That of [unread-answer-drops-input](unread-answer-drops-input.md).
