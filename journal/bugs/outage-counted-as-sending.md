# Up to a second of a destination's outage was listed as sending

**Found by** `TestAMoveShowsItsDestinationsOutageAsHeldAndThenCopiesAgain` in a whole run of CI: an outage of 10.2 s was held for 9.7.

**Cause.** A move may take a second to ask for its turn, which counts as sending unless the move is stuck. Once its last try had a session it was stuck no longer, so that try's wait was counted anew as sending. The log fits exactly: the try began 9.70 s into the outage. The test fails whenever the outage ends in the first second of a try. Release 6 has the same code.

**Fix.** A try remembers that it began while its move was stuck.

**Test.** `TestAWaitForASilentSchedulerIsNoWaitForTheLink`. The other test is unchanged.
