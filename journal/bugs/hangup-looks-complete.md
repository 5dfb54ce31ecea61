# Killing connect made half an answer look whole

**Found by** the review of cf2d4c0.

**How it showed.** After SIGHUP or SIGKILL, local clients read a clean end of data.

**Cause.** The running program made the reset, so a dead one made none.

**Fix.** Each accepted socket is set to reset when it closes, until the whole answer has been passed on.

**Cost.** None.

**Test.** `TestOnlyAWholeAnswerEndsCleanly`.
