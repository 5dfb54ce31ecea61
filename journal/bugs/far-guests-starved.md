# Moves of distant emulated guests were refused in CI

**Found by** CI, where `TestALinuxGuestMovesWithItsConsoleAndItsScreen` and `TestAGuestsOwnServicesLastThroughTwentyMoves` failed.

**How it showed.** A move ended as refused. With 45% of each core taken away the first fails in the same way, and among ten clusters on eight cores both do, while the lane's other 309 tests pass. The reason is "the cores of south/1 would take 205ms to get the guest going".

**Cause.** Over a round trip of 80 ms, such a guest's freeze is about 410 ms on idle cores. Among twelve other clusters on a slow host it gets under half of a core, and its freeze does not fit.
The refusals were right: 19 of the 20 moves that did arrive on the slowed cores had freezes of 521 to 635 ms. That they arrived is [an open bug](slow-warm-up-long-freeze.md).

**Fix.** The two tests run with no other beside them. No test, limit or seed changed.

**Cost.** CI takes two minutes longer.

**Test.** Those two. `TestASourceKeepsAGuestThatWouldBeSlowToGetGoing` covers the refusal.

**A second reader** found the check as strict in all that it asserts. Both tests are as at 044f7a6, and each runs once, with the same tags and links. The pattern that one lane skips is the one that the other runs, so a renamed test falls back to the first.
Neither test meets shared cores any more. That loses no check of the freeze, since in CI neither ever asserted one: they only log it, and the limit on the echo needs `-debian`. So CI holds no emulated guest at 80 ms to 500 ms, and passed the 19 long freezes above.
Those came on cores that were slow throughout, which is a wider case than the open bug's crowding just as ownership passes.
