# A site that was added during a cut hid that the lost sites keep each other running

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** Two of three sites were cut off together, a fourth was added, and the two were declared lost. No plan said that they must be off, and a desktop ran twice.

**Cause.** A recovery waited for the lost sites' leases from the rest, and never asked whether they needed any.

**Fix.** It also waits until they are outnumbered by sites that they are known to count (R12). Each ledger records which sites have granted it a lease, so a new one that the lost sites never met adds nothing. Otherwise there is an alarm, and only `site declare-lost --switched-off` goes on.

**Tried.** A warning in the plan, which left the default unsafe.

**Cost.** Where half of the sites or more are lost at once, the runbook needs that flag.

**Test.** `TestLostSitesThatCouldKeepEachOtherRunningAreFencedOnlyByAnOperator`, and `spec/sides.pml`.
