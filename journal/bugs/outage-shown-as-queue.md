# A move showed its destination's outage as a queue, and long after its end

**Found by** a tester of the console at 7abad894.

**How it showed.** After the destination's daemons had returned, the move still said "no answer from" one of them while it copied. Of a wait of 123 s, 78 s were listed as queued for the link.

**Cause.** A move's reason was cleared only after an operator's pause. And a flow counted the time in which a scheduler did not answer as a wait for the far link.

**Fix.** A new session clears the reason. Time with no answer is held, but for a first second of asking, which every move has. The timeline still names what held it.

**Test.** `TestAWaitForASilentSchedulerIsNoWaitForTheLink`, and on real nodes `TestAMoveShowsItsDestinationsOutageAsHeldAndThenCopiesAgain`.
