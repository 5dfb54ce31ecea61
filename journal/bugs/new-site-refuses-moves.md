# A new site refuses desktops that had been at a lost one

**Found by** a tester of the operator's tools. The wait is open, and the rest is fixed.

**How it showed.** In a cluster of two, one site was removed and another added. For its first `site_lease`, the new one took no running desktop that had been at the removed one. Each try paused the desktop, and the dry run foresaw nothing. `desktop standbys` exited with 4, for want of an answer from the lost site.

**Cause.** A new site learns of old losses but not that they were fenced, so it waits out a lease. It declined only once the desktop had paused. A desktop's routine still led to the lost site.

**Fix.** A move's hello names the desktop's standbys, so the destination holds the move before any pause, and a dry run says why. A source of 044f7a6 names none, and still pauses. A lost site is no longer a likely one, and nothing is copied ahead to it. `desktop standbys` has a note for it only while the commute names it, and exits with 0.

**Cost.** Such a move copies nothing while it waits, and looks again each second.

**Unchanged.** `rush report` exits with 4 while its span reaches back before a loss, as 044f7a6 documents: the lost site's records are missing from its figures. It does not wait for that site.

**What is left.** The wait itself. To end it, a new site would have to take another's word that a loss was fenced.

**Tests.** `TestADesktopThatHadBeenAtALostSiteWaitsForANewOneWithoutAPause`. `TestANewSiteWaitsForNoLossThatWasFencedBeforeItWasAdded` is expected to fail.
