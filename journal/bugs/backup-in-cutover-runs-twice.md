# A site that was restored to the middle of an arrival ran the desktop twice

**Found by** a tester.

**How it showed.** A site's volumes were snapshotted after a replica had logged OPEN, and before the ledger had the verdict. The desktop moved on, and the site was restored. It ran at both for good, with no alarm.

**Cause.** A review questioned only the desktops that were resident as it began. This one became so a moment later.

**Fix.** A desktop whose attempt was open as the review began is questioned and held as it arrives.
From a snapshot just before OPEN the verdict is STAYED, and a review that had already heard of the arrival would have left the desktop nowhere, unreported. That answer now waits for the verdict.
Marking it as gone back whenever the ledger was known to be old set sound checkpoints aside after `site recover`, in 2 of 1,200 seeds. R8 and the review's own answers cover that case.

**Cost.** After a power cut in a cutover, that desktop waits for the review like the others.

**Test.** `TestASiteThatIsRestoredToTheMiddleOfAnArrivalDefersToTheOthers` in the simulation, and `TestADesktopThatArrivedInEntriesThatWereLostIsReportedThoughItsAttemptWasOpen`.
