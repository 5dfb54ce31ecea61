# A restored ledger went on counting a deletion that had been undone

**Found by** a tester, once.

**How it showed.** A backup had a desktop as deleted, which was brought back afterwards. After the site's restore it expired and was erased.

**Cause.** `site recover` gave deleted desktops their whole time again, and a ledger that a review showed to be old did not.

**Fix.** Both do. A restore that leaves no trace cannot be noticed, so there the desktop has the time that the backup had left, and `desktop deleted` lists it.

**Cost.** A deleted desktop is kept longer after a restore.

**Test.** `TestALedgerThatProvesOldGivesADeletedDesktopItsTimeAgain`.
