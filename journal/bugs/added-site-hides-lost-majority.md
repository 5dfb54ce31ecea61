# A site that was added during a cut hid that the lost sites keep each other running

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** Two of three sites were cut off together, a fourth was added, and the two were declared lost. No plan said that they must be off, and a desktop ran twice.

**Cause.** The plan counted a majority among the sites that the survivor knew, and the lost sites among those that they knew.

**Fix.** The plan of every loss after the first says that the lost sites must be off or apart. Every plan says so of a site that has had another added on its side of the cut. [No lease can stop them](../site-lease.md#what-no-lease-can-do), since they see only that one site of three is down.

**Cost.** The plan also says so where the lease would have been enough.

**Test.** `TestThePlanOfASecondLossSaysThatTheLostSitesMustBeOff`.
