# A stale QEMU computed beside the new owner

**Found by** the review of cf2d4c0.

**How it showed.** With its supervisor stopped and its daemon dead, it ran on at full speed after the failover.

**Cause.** Only a goroutine of the supervisor stopped it.

**Fix.** The supervisor tells a small second process when the lease ends, and that [stops QEMU](stale-qemu-computes.md) unless it hears of a new one. A kernel timer that kills the supervisor was rejected, since a short stall would then cost the desktop its memory.

**Cost.** One more process for each virtual machine.

**Test.** `TestQEMUStopsWithItsLeaseThoughItsSupervisorStandsStill`.
