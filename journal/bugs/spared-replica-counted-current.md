# A replica that fell behind at its floor was counted as current

**Found by** a tester of the fix for [full-peer-never-recovers](full-peer-never-recovers.md), which caused it.

**How it showed.** A full peer lacked a write 45 s after it was acknowledged, and `status` counted no desktop as degraded.

**Cause.** Such a peer stays listed, and the count looked only at the list.

**Fix.** The alarm, the count, the metric and the list of troubled desktops take a peer whose node is at its floor for one that lags.

**Cost.** They also count a desktop that has written nothing since the node filled.

**Test.** `TestAPeerAtItsFloorIsNoCurrentCopy`.
