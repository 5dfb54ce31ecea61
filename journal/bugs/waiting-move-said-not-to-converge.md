# A move that only waited for its destination was refused as not converging

**Found by** a tester.

**How it showed.** A move to a node that had no replica yet was refused after 20 s, while its disk was being copied: "it does not converge", with 0 B left.
Moves to a site or a keeper that filled after they had begun ended in the same words, after thousands of empty rounds.

**Cause.** There were two. The rounds between declined attempts counted as sending that gains nothing. And room was looked for only as a session began, so a keeper that had filled declined every attempt and kept the session.

**Fix.** After a declined attempt, rounds that would fit a freeze do not count. Such a move ends at the limit of 600 attempts, with the destination's reason.
A keeper whose ledger has no room for an attempt ends the session, so that the move is placed anew or refused as full.

**Cost.** A move whose attempts are declined keeps its session for up to 10 minutes. One whose disk takes longer than that to copy inside a site is still refused, and says so.

**Test.** `TestAMoveWhoseAttemptsAreDeclinedIsNotSaidNotToConverge`, `TestAMoveThatStopsConvergingAfterADeclinedAttemptIsRefused`, and on real nodes the end of `TestAFullSiteRefusesAndStillFailsANodeOver`.
