# A token misses a desktop whose site was silent at its issue

**Found by** a reading of the manual's limits. It is open.

**How it shows.** The token opens the user's other desktops, and not that one, until `desktop assign` is run for it again.

**Cause.** The issue writes to each desktop that it finds, and nothing is owed to a silent site.

**Fix.** None has been built. The issuing site could owe that site the user's record. But the desktop may have left, or been restored or given away and back, by the time it comes, and each must be told apart.

**Test.** `TestATokenOpensADesktopWhoseSiteWasSilentAtItsIssue`.
