# A fault at the old or the new host inside the freeze stretches it

**Status** open. No fix is known that keeps one owner.

**Found by** the review of cf2d4c0.

**How it shows.** The source's node stands still or dies while its desktop is paused, or the destination's does between asking its peers for OPEN and resuming the desktop. The desktop waits for that node.
If the machine has crashed, or is silent for `failover_after`, the desktop boots from its disk without its memory. No acknowledged write is lost.

**Why it cannot be fixed.** At each instant one node alone may run the desktop, and a node that stands still runs nothing, with or without a move.
Before RELEASE that is the source. The destination may not take over by itself, since the source may have resumed (trap 1 of docs/ownership.md).
After OPEN it is the destination. The source still has the memory, but a silent host cannot be told from one that has resumed the desktop and is cut off. Its lease must run out first, which takes 2 s, and it may have acknowledged writes by then.

The source could keep its paused process until the new host says that it runs, and resume it after a failover that finds no write of the new epoch. That would save the memory and not the freeze.
But the guest may have run and answered users without writing its disk, so they would see it go back in time with no reboot. It was not built.

**What narrows it.** A daemon that is told to stop finishes its cutovers first, one that has lately stood still begins none, and a new daemon settles its predecessor's attempt at once (M9, S1). A destination that fails before it asks for OPEN costs under 500 ms.

**Test.** `TestOpenAHostThatFailsInTheFreezeKeepsItShort` in the simulation, which is expected to fail.
