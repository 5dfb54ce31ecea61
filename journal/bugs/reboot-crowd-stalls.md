# A crowd of reboots makes writes wait

**Open.**

**Found by** a run of 50,000 desktops, which had 195 waits and a freeze of 900 ms from such crowds. [Later runs](../fleet-again.md#whose-each-violation-was), with a disk for each of those nodes, had 72 and 109 on two or three cores a node, and 2 on eight.

**Cause.** Reboots wait only for each other's processes to be made, eight at a time, and not for the disk. A failover makes its processes while the revoked lease runs out, and they then all start together. Reads are not paced.

**What has been done.** The commits of running desktops and of cutovers [go ahead of reboots'](../one-queue.md).

**What was tried, and taken out.** A reboot took a turn as it started. Eight went at once, and kept their places while a young desktop [filled the disk](../boots-take-turns.md), and after 30 s all went. Each that found the disk free after 150 ms made room for eight.
In the model the longest wait fell from 1,600 ms to 320. But [it helped no guest that writes later than that, and broke the promise of recovery beside one harmless writer](../second-reading-of-sleep-and-the-page.md#the-turn-at-a-reboot). `experiments/boots/reboot-turn.patch` puts it back.

**Test.** `TestACrowdOfRebootsMakesNoWriteWaitLong` in `internal/base/pace`, which models it.
