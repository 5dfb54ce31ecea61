# A restore of two sites sets aside the only disk of a desktop that had moved between them

**Found by** a tester of the fixes, from a lead of a tester of the operator's tools.

**How it shows.** Of three sites, a and b are backed up. A desktop moves from a to b, and both are restored. The desktop is lost, with no checkpoint. Its disks are set aside as stale under an alarm, so only `node export` reaches them.

**Cause.** The third site places the desktop at b, and `weigh` gives it up on that word before b has answered. Then b disowns it.

**Fix.** A third site's word is only a rumour (N10). The copy stays held, also after the review, until the site that is named confirms it. If that has lost the desktop, the copy goes on once the name's registrar has granted it, as in a recovery, so that it cannot race with one.

**Rejected.** Keeping the review open until then: two sites whose desktops had changed places would wait for each other.

**Cost.** A stale copy is listed as held, and not set aside, for as long as the desktop's real site is silent.

**What was left, and its fix.** If the site that was named had been declared lost, the copy was still set aside, since only an operator may choose what replaces a lost site's desktop. Now it [stays held](../twins.md) until one does.

**Test.** `TestADesktopOutlivesARestoreOfBothEndsOfItsMove`, `TestDesktopsThatHaveChangedPlacesOutliveARestoreOfBothSites`, `internal/control/ledger/rumour_test.go` and `spec/rumour.pml`. `TestACopyWhoseDesktopLeftForALostSiteWaitsForAnOperator` has the lost site.
