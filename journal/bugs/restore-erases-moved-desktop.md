# A restore of two sites erased a desktop that nobody had deleted

**Found by** a tester of release 6.

**How it showed.** North was backed up during a cutover to west, and the desktop later moved to east, whose backup was older. Both were restored. All three sites erased its standbys within a second, with no alarm.

**Cause.** North still owed east a notice, and by then that said that the desktop was at east. East took it for a registrar's grant, found no claim, and gave the name back by burying the desktop.

**Fix.** News with no claim begins a search, which finds the desktop or reports it as lost. A name is given back with no ID, which erases nothing (N12). [proof-of-erasure](../proof-of-erasure.md) has the options.

**Cost.** A create that is granted while its site is under review waits for that. The ledger keeps the ID of each name's last refused claim.

**Tests.** `TestNewsThatARestoredSiteHasADesktopErasesNothing`, `TestAClaimInABackupNeitherErasesNorDoublesItsDesktop`, `TestANameThatIsGivenBackErasesNoDesktop` and `TestOnlyAnOrderBuriesADesktop`.
