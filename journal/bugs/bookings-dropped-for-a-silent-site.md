# A silent site's bookings were dropped

**Found by** [a trial from the manual](../trying-version-4.md), before any release had it.

**Cause.** `booking import` took a desktop that no site listed for unknown, even while one was silent, and `--skip-unknown` passed over it.

**Fix.** Such rows are left for another run, with exit code 4.

**Test.** `TestBookingsThatMayBeForASilentSiteAreLeftForAnotherRun`.
