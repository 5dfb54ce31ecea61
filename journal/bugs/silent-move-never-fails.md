# A move whose destination had no quorum never failed

**Found by** the review of cf2d4c0.

**How it showed.** It stayed "copying" for over twelve minutes.

**Cause.** An open session was taken for word from the schedulers, and a write waited for a grant without a bound.

**Fix.** Both waits end after 20 s with no scheduler, and the retries then end the move after ten minutes.

**Cost.** A transfer reopens its session after such a gap.

**Test.** `TestAFlowDoesNotWaitForEverForAScheduler`.
