# A connection that came during a shutdown never started the guest

**Found by** a tester, from reading.

**How it showed.** It waited until another connection was made.

**Cause.** `connect` asked only once, after a second, whether the guest had powered off.

**Fix.** It goes on asking while a connection waits and the desktop is silent, less often as the silence grows.

**Cost.** One call about every 11 s for a client that waits on a stopped desktop.

**Test.** `TestAConnectionStartsAGuestThatWasStillShuttingDown`.
