# A new site refuses desktops that had been at a lost one

**Found by** a tester of the operator's tools.

**How it showed.** In a cluster of two, one site was removed and another added. For its first `site_lease`, the new one took no running desktop that had been at the removed one. Each try paused the desktop, and the dry run foresaw nothing. `desktop standbys` exited with 4, for want of an answer from the lost site.

**Cause.** A new site learns of old losses but not that they were fenced, so it waits out a lease. It declined only once the desktop had paused. A desktop's routine still led to the lost site.

**Fix.** A move's hello names the desktop's standbys, so the destination holds the move before any pause, and a dry run says why. A source of 044f7a6 names none, and still pauses. A lost site is no longer a likely one, and nothing is copied ahead to it. `desktop standbys` has a note for it only while the commute names it, and exits with 0.

**Cost.** Such a move copies nothing while it waits, and looks again each second.

**Unchanged.** `rush report` exits with 4 while its span reaches back before a loss, as 044f7a6 documents: the lost site's records are missing from its figures. It does not wait for that site.

**The wait itself** would have been a week with the longer lease. A new site waited only for leases that it might have granted itself. Its ledger now lists those that it grants until its first name sync ends, so for any other lost site it has nothing to wait out, and asks the rest at once.
I rejected taking another site's word for the fence, since the lost site may have reached the new one first. I also rejected short leases from a site that has yet to hear from all, since one dead site would then leave them short for good.

It still waits for a loss that the other sites have yet to fence, which `--switched-off` ends.

**Tests.** `TestANewSiteWaitsForNoLossThatWasFencedBeforeItWasAdded`, `TestANewSiteWaitsOutALeaseThatItGrantedBeforeItHeardOfTheLoss` and `TestADesktopThatHadBeenAtALostSiteWaitsForANewOneWithoutAPause`.
