# A deletion from a backup erased a desktop that had been brought back

**Found by** the project's own records, and shown by a tester.

**How it showed.** A backup had the desktop as deleted. It was brought back, and its site was later restored. The old time ran out, and the disk was erased with no alarm. A longer `--keep` was lost likewise.

**Cause.** No other site heard of those two orders, so the review found nothing amiss. Expiry did not wait for the review. And a ledger that knew itself to be old only began the time again.

**Fix.** Both orders are told to the name's registrars. Nothing expires while a review holds it. Once a ledger is forced, or finds that it has gone back, its deleted desktops are kept under an alarm until an operator decides.
So they are after any restart of the whole site that no registrar will answer for: at a cluster's only site, or if the registrar is declared lost first. Disks that are restored in place are just what a power cut would have left.
That is stored as a very long time, so it holds if a drain takes the desktop to a site of the last release.

**Cost.** After a whole site's restart, erasures that are due wait for the other sites' answers. After a restore, `site recover`, or a power cut of an only site, each deleted desktop needs an order.

**Test.** `TestADeletionFromABackupDoesNotRunOut`, `TestADeletionFromABackupOfTheOnlySiteDoesNotRunOut` and `TestADeletionIsKeptIfItsRegistrarIsLostBeforeItAnswers`, with `TestADeletionRunsOutAfterAPowerCut` for the other side.
