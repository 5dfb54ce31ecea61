# A desktop ran on under the lease of a site that had been switched off

**Found by** a tester of the lease between sites, at 7e0ec0cd.

**How it showed.** Site c was cut off, and declared a and b lost. b was switched off, and c was told so. It recovered a desktop at once, which ran at a too for 54 s.

**Cause.** The word left a as the only lost site that counted, and so fenced. The survivors waited only for their own leases, and not for those that b had granted.

**Fix.** While another lost site may be on, that word takes no site out of the count (R12). At first it did so after a lease, which [was not enough](shorter-lease-fences-too-soon.md).

**Cost.** Such a recovery waits until all the lost sites are off.

**Test.** `TestATrueWordAboutOneLostSiteLeavesNoOtherRunning`.
