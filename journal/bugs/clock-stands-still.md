# A node whose clock stood still runs a stale desktop

**Found by** the review of cf2d4c0, from reading.

**How it shows.** A node is itself a virtual machine, and is suspended for longer than `failover_after` with its clocks stopped. On waking it runs its old desktops for the rest of their lease, under a second, beside their new owners. Replicas refuse their writes, and users' clients drop their output.

**Cause.** A lease is measured on the node's own clock.

**Status** an [assumption](../assumptions.md). The node cannot tell that time has passed until it hears from another, and a lease exists so that it need not ask before each instruction. Ending the lease when the date jumps does not help: the date stands still too, and is set only later, by a time server. It would also pause every desktop at each step of the date.

**Why no design removes it and keeps the promises.** Take a node at an instant at which its guest is about to run an instruction, and three histories.

1. Nothing happens. The guest must run that instruction, or no desktop would ever run.
2. The node dies. The site must boot the desktop elsewhere within `failover_after` and 4 s.
3. The node is suspended with its clocks for longer than that.

The other nodes cannot tell the third from the second, so they boot it. On waking, the node holds the same bytes as in the first, and has had no input, so it runs the instruction.
Only something outside the node can break the tie: a fence through the hypervisor, which Driftdesk has no access to, or an operator's word before each failover, which gives up the second.
Refusing virtual nodes would stop every cluster that runs on them today. A shorter lease only shortens the overlap, and would lapse at every election.

**What was fixed.** The daemon checked a guest's outward bytes against the same clock, so the stale guest could still reach outside servers. It now holds whatever it has read from a guest, and each new connection, until another node has vouched for the lease: see [vouching](../vouching.md).

**Test.** `TestAHostWhoseClockStoodStillRunsOutItsLease` shows what is left. `TestNoNodeVouchesForAStaleDesktop` and `TestNothingGoesOutUntilAnotherNodeHasConfirmedTheLease` check the fix.
