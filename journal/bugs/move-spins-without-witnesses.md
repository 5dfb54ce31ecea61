# A move ran endless rounds while it lacked witnesses

**Found by** a trial from the manual, before any release had it.

**Cause.** Only its attempt was refused, and the sender took that for a passing failure.

**Fix.** The move is held once its witnesses are overdue.

**Test.** `TestNoSilentSiteHoldsUpAnother`.
