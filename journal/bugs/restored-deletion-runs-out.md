# A deletion from a backup erased a desktop that had been brought back

**Found by** the project's own records, and shown by a tester.

**How it showed.** A backup had the desktop as deleted. It was brought back, and its site was later restored. The old time ran out, and the disk was erased with no alarm. A longer `--keep` was lost likewise.

**Cause.** No other site heard of those two orders, so the review found nothing amiss. Expiry did not wait for the review. And a ledger that knew itself to be old only began the time again.

**Fix.** Both orders are told to the name's registrars. Nothing expires while a review holds it. Once a ledger is forced, or finds that it has gone back, its deleted desktops are kept under an alarm until an operator decides.
That is stored as a very long time, so it holds if a drain takes the desktop to a site of the last release.

**Cost.** After a whole site's restart, erasures that are due wait for the other sites' answers. After a restore or `site recover`, each deleted desktop needs an order.

**What is left.** A cluster's only site has no registrar to ask. If it is restored in place, its disks are just what a power cut at the backup would have left, and the deletion runs out.

**Test.** `TestADeletionFromABackupDoesNotRunOut`, and `TestADeletionRunsOutAfterAPowerCut` for the other side.
