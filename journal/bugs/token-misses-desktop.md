# A token missed a desktop whose site was silent at its issue

**Found by** a reading of the manual's limits.

**How it showed.** It opened the user's other desktops, and not that one, until `desktop assign` was run again.

**Cause.** The issue wrote to each desktop that it found, and nothing was owed to a silent site.

**Fix.** Such a token is marked in its user's record, which is owed to every site. Each lists it on the desktops that keep the name for that generation, including those that arrive later.

**Cost.** One entry at every site, for tokens that are issued during an outage.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing` and `TestATokenOpensADesktopWhoseSiteWasSilentAtItsIssue`.
