# A fault at the old or the new host inside the freeze stretches it

**Status** a limit. No fix is known that keeps one owner.

**Found by** the review of cf2d4c0.

**How it shows.** The source's node stands still or dies while its desktop is paused, or the destination's does between asking its peers for OPEN and resuming the desktop. The desktop waits for that node.
If the machine has crashed, or is silent for `failover_after`, the desktop boots from its disk without its memory. No acknowledged write is lost.

**Why it cannot be fixed.** To the other nodes, a host that has stopped looks like one that runs and is cut off from them, and the second may run the desktop until its lease ends.

- **The old host, before RELEASE.** Until the last delta has left, no other node has the memory. After that, the old host must be free to resume if it hears nothing, or a dead destination would hold the freeze. So the destination may not take over (trap 1 of docs/ownership.md).
- **The new host, once it may hear OPEN.** In some step of any protocol the new host gets the last message that it needs. If it stops just before, the others see the same as if it had resumed and been cut off. So the source may not resume.

In both, nobody may run the desktop before that host answers or its lease has ended. A lease that ended in time would have to be under 250 ms, less than an election, and so would stop every desktop of a site at each change of leader.
A paused guest could resume by itself when only its daemon has stopped, but its disk and its users' packets pass through that daemon. Neither case is the move's doing: a host that stops holds its desktop with or without one.

The source could keep its paused process until the new host says that it runs, and resume it after a failover that finds no write of the new epoch. That would save the memory and not the freeze.
But the guest may have run and answered users without writing its disk, so they would see it go back in time with no reboot. It was not built.

**What narrows it.** A daemon that is told to stop finishes its cutovers first, one that has lately stood still begins none, and a new daemon settles its predecessor's attempt at once (M9, S1). A destination that fails before it asks for OPEN costs under 500 ms, and so does [the only peer of two replicas](../pairs.md).

**Test.** `TestAHostThatStopsInTheFreezeIsWaitedFor` in the simulation.

`TestADesktopKeepsItsMemoryIfItsNewHostDiesBeforeItRuns` asserts the right behaviour, and is expected to fail.
