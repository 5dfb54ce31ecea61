# A desktop ran on under the lease of a site that had been switched off

**Found by** a tester of the lease between sites, at 7e0ec0cd.

**How it showed.** Site c was cut off, and declared a and b lost. b was switched off, and c was told so. It recovered a desktop at once, which ran at a too for 54 s.

**Cause.** The word left a as the only lost site that counted, and so fenced. The survivors waited only for their own leases, and not for those that b had granted.

**Fix.** While another lost site may be on, that word counts only once a lease has passed (R12). `spec/sitelease.pml` has the step, and a counterexample without the wait. The lost sites' `site_lease` must be no longer than the survivors'.

**Cost.** Such a recovery waits a lease from the word. Nothing changes if all the lost sites are off.

**Test.** `TestATrueWordAboutOneLostSiteLeavesNoOtherRunning`.
