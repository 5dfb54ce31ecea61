# A crowd of reboots makes writes wait

**Open.**

**Found by** a run of 50,000 desktops, which had 195 waits and a freeze of 900 ms from such crowds.

**Cause.** Reboots wait only for each other's processes to be made, eight at a time, and not for the disk. Reads are not paced.

**What might fix it.** Pacing them as [boots](boot-crowd-stalls-disks.md) are would not be enough. A failover makes its processes while the revoked lease runs out, before any has written, and they then all start together.
The turn would have to be taken as each starts, on the control loop. At a boot's five a second, a node's 200 desktops would then take 40 s to come back, where they take 3 s. That has not been tried.

**Test.** `TestACrowdOfRebootsMakesNoWriteWaitLong` in `internal/base/pace`, which models it.
