# A node that is put back with its memory can cost acknowledged writes

**Found by** the fix for [marks-go-back-too](marks-go-back-too.md).

**How it shows.** A node is itself a virtual machine, and is returned to a snapshot that has its memory. If the only other replica with a write fails before the two have spoken, the desktop boots without that write, and there is no alarm.

**Cause.** Its incarnation, its marks and its files all go back together, so it still counts as a listed replica.

**Status** open, and the node cannot fix it. Every byte that it and the third replica hold is what they would hold had it only been paused since the snapshot, with the write never made. A failover must go on in that case.
Only a witness outside the machine could tell: the hypervisor's generation ID, which not all offer, or waiting for all three replicas, which would end failovers.

**Test.** `TestAPeerPutBackWithItsMemoryDoesNotSpeakForTheHostsWrites` in the simulation.
