# A paste into a console was mixed with the next one

**Found by** a tester. The fix of [revoked-console-paste-runs-on](revoked-console-paste-runs-on.md) caused it.

**How it showed.** Three scripts of 4,000 bytes were sent to a console, each on a new connection after the last had closed. The guest read them spliced in mid-line.

**Cause.** Input now waits in its connection and not in one pipe, and each connection took whatever room the pipe had.

**Fix.** A connection holds a ticket while it has input, and the lowest goes first. Tickets are in the desktop's memory, so the order outlasts a move.

**Cost.** A connection that always has input waiting holds up the others' input. Each connection uses eight more bytes of its state.

**What is left.** A paste that is larger than its connection's buffer of 20 KiB waits partly in `connect`. If the buffer runs dry in an outage, as when the host's daemon restarts, another connection's input can come between. Each connection's own bytes stay in order.

**Test.** `TestPastesReachTheConsoleWholeAndInTurn`. `TestALongPasteStaysWholeThroughAnOutage` shows what is left, as an expected failure.
