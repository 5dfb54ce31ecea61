# A reboot's length left out the time without a quorum

**Found by** the review of cf2d4c0.

**How it showed.** After a power cut of a minute, `desktop show` gave the reboot as 2 s.

**Cause.** A reboot counted from when its node was marked down, or else from its return. With no quorum, nobody marks a node down.

**Fix.** The file with which a node probes its disk holds the date of its last lease. A node that returns without having been marked down gives that as it joins. That left out a host which returns after the others, or never. Its own date cannot be preferred, since a disk that was put back has an old one. So for a few seconds after a break in its lease each node tells the leader how long ago that began, and the leader dates a node that it has not heard from the latest of those. The leader's own date alone would be wrong if it had been off for longer than its site.

**Cost.** A field in the heartbeat, which cf2d4c0 ignores. A date can be up to 2.25 s old.

**Test.** `TestARebootsLengthCountsTheTimeWithoutAQuorum` in `internal/lab/sim`.
