# A desktop that waited for a review was listed as running

**Found by** two testers of the fixes.

**How it showed.** Two voters rebooted while the other site was off. The third's desktop stood still, as it should, and was listed as `running`.

The alarms said that it did "not boot", and that the whole site had restarted. A daemon's restart during the wait listed the stop three times, with three false causes.

**Cause.** `Hosting` looked at the site lease, and not at the review. Mending that was not enough, since a list may come from another node, which only asked whether the host was up.
A new daemon dates its absence by its guests' leases, which had ended long before. A write that had waited was recorded just before the renewal that ends the stop.

**Fix.** Both the host and the others look at the review. The alarms have their own words if some nodes ran on.
The stop has its own cause. A daemon's absence is not listed for such a desktop, and a write that ends while its process lacks a lease waits a second to be joined with that stop.

**Cost.** If the daemon died as the wait began, the stop counts from the end of the process's lease, and not from that death.

**Test.** `TestADesktopKeepsItsMemoryWhileTheOtherVotersRebootTogether`, `TestAWaitForAReviewIsOneStallThoughItsDaemonRestarts` and `TestEveryNodeListsADesktopThatStandsStillForAReviewAsHeld`.
