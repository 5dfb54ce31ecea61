# A reboot's length left out the time without a quorum

**Found by** the review of cf2d4c0. The guarantees admitted it.

**How it showed.** After a power cut of a minute, `desktop show` gave the reboot as 2 s.

**Cause.** A reboot counted from when its node was marked down, or else from its return. With no quorum, nobody marks a node down.

**Fix.** The file with which a node probes its disk now holds the date of its last lease. A node that returns without having been marked down gives that as it joins.

**Cost.** None. A date can be up to 2.25 s old, and the ledger assumes that it is.

**Status** open for a host that returns after the quorum has. The site then marks it down as of that moment. Its own date cannot be preferred, since a disk that was put back has an old one, and after `failover_after` the desktop has booted elsewhere before it is heard.

**Test.** `TestARebootsLengthCountsTheTimeWithoutAQuorum` in `internal/lab/sim`, whose last part is expected to fail.
