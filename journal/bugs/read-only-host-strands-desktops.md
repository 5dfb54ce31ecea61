# A host that could not write kept its idle and stopped desktops

**Found by** a tester of the core.

**How it showed.** A host's file system turned read-only. Its desktops could not be reached, exported or drained. One that wrote was rebooted.

**Cause.** The node counted as down, so calls and drains passed it by. But only a failed write led to a failover.

**The fix.** A host whose disk alone gives errors stays up while it has desktops. It ails with the new cause `failing-disk`, and is [drained](../drain-before-reboot.md) with their memory. Its replicas stay readable meanwhile. Once it is empty it counts as down.

**Cost.** Such a node may be chosen for new work for 2 s, until it ails. While moves are paused it stays up and ailing.

**Tests.** `TestAHostWhoseDiskGivesErrorsIsDrained`. Two older scripts expected the reboot, and now pause moves to get it.
