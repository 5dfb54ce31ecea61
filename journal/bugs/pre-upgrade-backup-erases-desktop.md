# A backup from before the upgrade erased a desktop that had been brought back

**Found by** a tester of the core.

**How it showed.** The backup had the desktop as deleted. The site was restored, one node started a few seconds late, and the old deletion ran out with no alarm.

**Cause.** The ledger stayed in protocol version 4 until that node joined. By then it had found the restore, which in that version [keeps no deletion](restored-deletion-runs-out.md) for an operator.

**Fix.** Upgraded daemons note those deletions, and give the order that keeps them. Version 4 knows that order, so all nodes still agree.

**Cost.** None. The note is only in memory, and is acted on within a second.

**Test.** `TestADeletionFromBeforeTheUpgradeDoesNotRunOut`.
