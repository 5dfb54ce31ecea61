# A move that could not send said that it should arrive in 0 ms

**Found by** a tester.

**How it showed.** A move waited for a node that could not write its disk, and printed "waiting at place 1 for the link; should arrive in 0 ms".

**Cause.** Each retry was granted the link at once, and the forecast knew only the link.

**Fix.** A move has no place and no forecast from a failure until it has a session again, nor while it has its turn and waits for its receiver. No forecast is rounded down to nothing.

**Cost.** None.

**Test.** `TestAMoveThatWaitsForItsReceiverForecastsNoArrival` in move/send.
