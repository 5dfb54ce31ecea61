# An idle desktop's move was refused for a round trip that the link no longer had

**Found by** a tester.

**How it showed.** The link held packets for 350 ms at a time while the last pages crossed it. 15 s after it was well again, the move was refused, with 0 B left and "a round trip of 712ms".

**Cause.** The round trip is TCP's estimate, and a round with no pages sent nothing by which to measure it again.

**Fix.** Such a round sends an empty step, if the round trip leaves no room for a pause. The first try looked only at its excess over the least, and missed a stream whose every sample had been slow.

**Cost.** One small frame in each of those rounds.

**Test.** `TestAnIdleMoveMeasuresALongRoundTripAgain` has the rule. The sender's use of it was checked only on a running cluster.
