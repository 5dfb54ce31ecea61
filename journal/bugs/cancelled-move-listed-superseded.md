# A cancelled move was listed as superseded

**Found by** a check of the promises at 7abad894.

**How it showed.** A move gave way to a rescue, and was then cancelled. The answer said cancelled, and `move list` and `events` said superseded.

**Cause.** Those go by events, and a move had one only as it ceased to be pending.

**Fix.** From protocol version 6 the cancellation has an event too, whichever order brings it about. `move list` takes it in place of the first.

**Test.** `TestACancelledMoveThatHadGivenWayIsListedOnceAsCancelled`.
