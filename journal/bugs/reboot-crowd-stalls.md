# A crowd of reboots makes writes wait

**Open,** for guests that begin to write over 150 ms after their start, as every virtual machine does, and for crowds with over 30 s of writing. [The second reading](../second-reading-of-sleep-and-the-page.md#the-turn-at-a-reboot) has the figures.

**Found by** a run of 50,000 desktops, which had 195 waits and a freeze of 900 ms from such crowds.

**Cause.** Reboots waited only for each other's processes to be made, and not for the disk. A failover makes its processes while the revoked lease runs out, and they then all started together.
Their syncs also stood in one line with running desktops' and cutovers'.

**Fix.** A reboot takes a turn as it starts, on the control loop. Eight go at once, and keep their places while a young desktop [fills the disk](../boots-take-turns.md).
Each that finds the disk free after 150 ms makes room for eight. And the commits of running desktops and of cutovers [go ahead of reboots'](../one-queue.md).

**Cost.** A node's 200 desktops that write little come back 0.3 s later. If they fill the disk, the last may wait 30 s, which the promise of recovery now says. The disk would not have ended their writes any sooner.

**Not shown.** The waits of that large run were never reproduced, so only the model shows the cure: its longest wait fell from 1,600 ms to under 500.
A real guest whose writes begin seconds after its start passes for one that writes little. Reads are still not paced.

**Tests.** `TestACrowdOfRebootsMakesNoWriteWaitLong` and `TestRebootsAreSoonBackWhateverTheyWrite` in `internal/base/pace`, and `TestARebootWaitsForItsTurnAndAsksOnce` in the simulation. `TestACrowdOfRebootsThatIsLargeOrWritesLateMakesNoWriteWaitLong` shows what is left.
