# A desktop that waited for a review was listed as running

**Found by** two testers of the fixes.

**How it showed.** Two voters rebooted while the other site was off. The third's desktop stood still, as it should, and was listed as `running`.

**Cause.** `Hosting` looked at the site lease, and not at the review.

**Fix.** It looks at both. The alarm still says that the whole site has restarted, and a daemon's restart during the wait lists the stop three times.

**Cost.** None.

**Test.** `TestADesktopKeepsItsMemoryWhileTheOtherVotersRebootTogether`.
