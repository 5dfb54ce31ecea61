# A node that is put back with its memory can cost acknowledged writes

**Found by** the fix for [marks-go-back-too](marks-go-back-too.md).

**How it shows.** A node is itself a virtual machine, and is returned to a snapshot that has its memory. If the only other replica with a write fails before the two have spoken, the desktop boots without that write, and there is no alarm.

**Cause.** Its incarnation, its marks and its files all go back together, so it still counts as a listed replica.

**Fix,** of the usual case. It was first thought that nothing in the site could tell. But the node's clock goes back with its memory, and the others have had that in every ping. Rule D9: a node that hears a time over a second earlier than it has heard before tells the sender the later one.
Only the sender judges, by its own clock, so a ping that was merely overtaken does no harm. It then begins a new incarnation, and counts as one old disk. A failover that comes first compares the clocks itself, from what each replica says that it has heard.

**Cost.** Nine bytes in each answer to a ping, and some more in a failover's. A failover is 100 ms longer if a ping falls between two of its answers.

**Status** open if the third node has not heard from it since the snapshot or has restarted its daemon, or if the clock is past the last time that was heard, as when the hypervisor sets it forward.
In the first case no fix is possible. Every byte that the two hold is what they would hold had it only been paused since the snapshot, with the write never made, and a failover must go on then. An alarm would have to come with every failover after a pause.
A count of pings in place of the clock would cover the last case. It was not taken, since it must outlive the daemon in `run_dir`, and restoring that folder would then reboot a node's desktops, which [marks](../marks.md) were made to avoid.

**Test.** `TestAPeerWhoseClockIsPutBackWithItsMemoryCostsNoWrite` in the simulation. `TestAPeerPutBackWithItsMemoryDoesNotSpeakForTheHostsWrites` shows what is open. A real daemon that was started with its boot clock a minute back, in a time namespace, began again 0.1 s after joining. No hypervisor was tried.
