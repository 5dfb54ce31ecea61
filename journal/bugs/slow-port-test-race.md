# A test of a slow port needed a passing moment

**Found by** repeating the tests of `net/uplink` on crowded cores.

**Cause.** `TestANodeWithASlowPortSendsOneMoveAtATimeAndSlowly` ends by seeing that a second move gets a rate once the port is well. Its first move has 1 MiB left, and never sends it. The schedulers then have two steady states: half of the link each, or all of it for the first, which in life would be done in 89 ms. Which one they reach depends on whose demand comes first. Both are right, and the test took only one.

**Fix.** The first move now has a sixteenth of that left, so it still holds a session, and cannot fill the link. The test also asks that both have a rate at once.

**Test.** Twelve at a time on six cores, it failed 11 of 3,536 runs before, and none of 4,800 after. It fails if a node keeps to one session when its port is well.
