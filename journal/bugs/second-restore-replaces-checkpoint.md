# A second restore from one backup replaced a later checkpoint

**Found by** a tester.

**How it showed.** A site was restored, a desktop wrote and got a checkpoint, and the site was restored from the same backup again. The next checkpoint replaced that one, which was not set aside.

**Cause.** Both restores lifted the same epochs by the same amount, so the second gave the desktop the mark that the checkpoint already had.

**Fix.** A review that hears of a desktop in a later epoch at its own site raises the mark above that sighting.

**Cost.** None.

**Test.** `TestASecondRestoreFromOneBackupTakesAHigherMark`.
