# A move that only waited for its destination was refused as not converging

**Found by** a tester.

**How it showed.** A move to a node that had no replica yet was refused after 20 s, while its disk was being copied: "it does not converge", with 0 B left.
Moves to a site or a keeper that filled after they had begun ended in the same words, after thousands of empty rounds.

**Cause.** There were two. The rounds between declined attempts counted as sending that gains nothing. And room was looked for only as a session began, so a keeper that had filled declined every attempt and kept the session.

**Fix.** After a declined attempt, rounds that would fit a freeze do not count. Such a move ends at the limit of 600 attempts, with the destination's reason.
A keeper whose ledger has no room for an attempt ends the session, so that the move is placed anew or refused as full.
That alone let six declined moves hold all of their host's places for 10 minutes, which the false refusal had freed. So a keeper that could not pause for 10 s ends the session too, and the move waits as for a node that is down.

**Cost.** A move inside a site keeps its session while it waits. One whose disk takes longer than that to copy inside a site is still refused, and says so.

**Test.** `TestAMoveWhoseAttemptsAreDeclinedIsNotSaidNotToConverge`, `TestAMoveThatStopsConvergingAfterADeclinedAttemptIsRefused`, `TestAKeeperSaysThatItHasLongBeenUnreadyOnlyWhileItIs` in the simulation, and on real nodes the end of `TestAFullSiteRefusesAndStillFailsANodeOver`.
That the last of the fixes frees the places was checked only on a running cluster.
