# Backups from the middle of an upgrade left twins

**Found by** a tester.

**How it showed.** Each node was backed up just before its own upgrade. After a restore from those, desktops that had left ran at both sites, and the stale ones had the higher epochs.

**Cause.** The restored ledger reached version 3 as its first node joined. The desktops of the other two still counted as running, so its review left them out.

**Fix.** That review now [looks for a twin of every desktop](twin-outlives-upgrade.md). One that this site had erased is stopped and set aside.

**Cost.** None beyond that fix's.

**Test.** `TestATwinFromBeforeAnUpgradeIsGivenUp` and `TestAnErasedDesktopThatHasRunSinceARestoreIsSetAsideAtTheUpgrade`.
