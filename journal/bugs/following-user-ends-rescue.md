# A user's `connect` kept ending the rescue of their desktop

**Found by** a tester of the core: a commuter was connected from another site while the host's disk filled.

**How it showed.** Writes waited for 98 s in place of 42. A rescue of over two minutes need never have ended.

**Cause.** The rescue superseded the user's move, and `connect` asked again. Each request ended the rescue, and the next rescue ended the request and began from nothing.

**Fix.** From version 7, a request that would hinder a rescue under way is recorded as the move that follows it. A later one takes its place.

**Test.** `TestRequestsLeaveARescueAloneAndTheLastIsCarriedOutAfterIt`.

**Cost.** Such a request teaches the desktop's habits nothing.

The tester of this fix found replaced-move-still-promised: `move list` reads events, and went on saying of a replaced request that it would be asked for again. Its end is now recorded a second time.
