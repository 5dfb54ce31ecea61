# A user's restarts had no limit

**Found by** [a trial from the manual](../trying-version-4.md), before any release had it.

**Cause.** The command carried no token, so the ledger could neither charge it nor see that the desktop had changed hands.

**Fix.** It has an allowance, like a move.

**Test.** `TestAUsersRestartsAreLimited`.
