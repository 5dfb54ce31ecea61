# During an upgrade, a repeated `desktop recover` skipped the wait for the fence

**Found by** a tester of the clients, as a lead.

**How it showed.** Site a was upgraded, b ran 044f7a6, and c was only cut off. The node of a that held the call was killed. The command repeated it at b, which booted the desktop at once, beside the one at c.
The declaration had also promised a wait of up to 66 s where it took 116 s.

**Cause.** A call is repeated at any node of the client's file. A survivor that records no leases is waited out after the site's own lease, and the estimate counted only one of the two.

**Fix.** While only some sites are upgraded, the command calls the nodes of one of those alone. At first it called [just one node](pinned-recovery-says-lost.md). The estimate counts both waits.

**Cost.** Meanwhile the command must reach an upgraded site itself.

**What is left.** A program, or a command of 044f7a6, that calls an old site [is still not held](declared-lost-site-still-runs.md).

**Tests.** `TestARecoveryGoesToNoSiteOfAnEarlierReleaseWhileAnotherIsUpgraded` and `TestTheWaitForAFenceCountsASurvivorOfAnEarlierRelease`.
