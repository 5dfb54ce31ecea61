# A site with a shorter lease fenced others too soon

**Found by** a tester of the core, at 77613513. It was a gap in [a fix](switched-off-sites-lease-still-runs.md).

**How it showed.** Sites a and b had a `site_lease` of a minute, and c one of 10 s. c was cut off, and declared both lost. b was switched off, and c was told so. 11 s later it recovered a desktop, which confirmed writes at a too for 44 s.

**Cause.** c waited out the lease from b to a by its own setting, which does not bound that lease.

**Fix.** No site waits for a lease between two others any more. A word about only some of the lost sites [fences none](true-word-wakes-fenced-site.md), so c refuses until a is off too, and says so.
The simulation showed a second form: a counted the lease of a lost site that c had already fenced, and c then waited only for its own. So a lost site's lease makes no majority (R10). `spec/sitelease.pml` now has leases of two lengths, and a counterexample for the old wait.

**What I rejected.** Recording each site's setting misses a change behind the cut. And no wait is enough, since c cannot tell whether a and b have fenced it.

**Cost.** That of the other fix. A site that needs a lost one's lease for its majority also pauses at the loss, and not up to a lease later.

**Tests.** `TestATrueWordAboutOneLostSiteLeavesNoOtherRunning` and `TestALostSitesLongerLeaseMakesNoMajority`.
