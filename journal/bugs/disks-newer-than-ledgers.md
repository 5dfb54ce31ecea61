# With only its ledgers restored, a site never booted its desktops

**Found by** a search for siblings of [restored-site-runs-stale-desktops](restored-site-runs-stale-desktops.md).

**How it showed.** The three `ledger` files were put back, and the replicas were not. A desktop that had failed over since never booted, with no alarm. The only disk of one that had arrived since was taken for a standby, to be overwritten by the next copy ahead, or deleted as one that had been given up.

**Cause.** A replica refuses a term below the one that it holds, and the old ledger gave such terms. No other site had heard of those epochs, so the review proved nothing.

**Fix.** A daemon compares each replica's term with its ledger as it opens it. A later one has the ledger lift its epochs, and a supposed standby is set aside. While a review lasts, a node deletes no folder that it found as it started. The export of such a disk first gave an old checkpoint, whose removal the power cut had undone, so that removal is now synced.

**Cost.** One sync of a folder after each arrival, which nothing waits for.

**Test.** `TestADesktopBootsFromDisksThatAreNewerThanEveryLedger` and `TestADiskThatArrivedAfterEveryLedgerIsNotTakenForAStandby`.
