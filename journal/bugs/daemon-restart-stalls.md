# A daemon's restart held its desktops' disks and connections

**Found by** a review of the manual, which admitted it.

**How it showed.** Each upgrade made writes wait until the next daemon had joined its site: 0.6 to 1 s with tiny disks, and longer with real ones. None rebooted.

**Cause.** The site held an election if the daemon had led. The next one waited for three ticks to get its lease, and then indexed every replica on the node at once.

**Fix.** A leader hands over before it stops, and a new daemon is answered at once and opens its own desktops' disks first. An upgrade is now a reload, in which the successor indexes the disks while the old daemon serves. [planned-restarts](../planned-restarts.md) has the figures and the options.

**Cost.** Stopping a leader can take a second longer if its successor is slow. After a start, other hosts' replicas come back up to a second later.
A plain stop and start still waits for the indexing of large disks, which the guarantees state.

**Test.** `TestAPlannedRestartOfADaemonHoldsNoWrite` and its neighbours in the simulation. It used to crash the daemon for a whole second before it started the next, which no design of a daemon could have met. It now stops the daemon as a service manager does, with 100 ms between the two, and has the same limit.
`TestAPlannedRestartOrReloadHoldsNoWriteAndNoConnection` and `TestAReloadOverTheLastReleaseRebootsNoDesktop` are on real nodes.
