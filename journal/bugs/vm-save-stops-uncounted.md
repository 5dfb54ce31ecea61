# Stops to save a guest's devices were not in the reported freeze

**Found by** a review of 044f7a6, in the manual.

**How it showed.** A move could stop a virtual machine for longer to save its devices than for the cutover, and report only the cutover.

**Cause.** The destination works the freeze out, and never heard of those stops.

**Fix.** The last delta carries the longest of them, and the move reports that if it is longer than the pause. They are not added up, since they are half a second or more apart.

**What is left.** [The guest's disk queue is bounded](busy-vm-stopped-by-move.md) before each stop, but a save that a fault lengthens cannot be cut short, and only the second over 500 ms has the move refused.
Refusing at the first was rejected: a node that is paused once during a save would then cost a healthy move.

**Cost.** None. It needs the new release at both hosts.

**Test.** `TestAStopToSaveDevicesCountsInTheReportedFreeze` in the simulation, which covers the destination's part.
