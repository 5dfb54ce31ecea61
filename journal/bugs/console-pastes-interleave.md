# A paste into a console was mixed with the next one

**Found by** a tester. The fix of [revoked-console-paste-runs-on](revoked-console-paste-runs-on.md) caused it.

**How it showed.** Three scripts of 4,000 bytes were sent to a console, each on a new connection after the last had closed. The guest read them spliced in mid-line.

**Cause.** Input now waits in its connection and not in one pipe, and each connection took whatever room the pipe had.

**Fix.** A connection holds a ticket while it has input, and the lowest goes first. Tickets are in the desktop's memory, so the order outlasts a move.

**Cost.** A connection that always has input waiting holds up the others' input. Each connection uses eight more bytes of its state.

**The second fix.** A paste that is larger than its connection's buffer of 20 KiB waits partly in `connect`. If the buffer ran dry in an outage, the ticket was dropped and another connection's input came between. The client now marks each data frame behind which more waits, and the ticket is kept while the last frame had that mark. If the credit ran out just as one write ended, an empty frame carries the mark for the next. The mark uses the frame's unused number and the last spare byte of a connection's state, so either end may be of the release before, with the old result.

A client that dies in the middle of a paste holds the console's input until its session ends, after five minutes at most. Giving up sooner would splice the paste of one that was only away. Bytes that a program has yet to write to `connect` are no part of a paste.

**Test.** `TestPastesReachTheConsoleWholeAndInTurn`, `TestALongPasteStaysWholeThroughAnOutage` and `TestAPasteWhoseClientHasGoneHoldsUpNoOther`.
