# After a missed dirty page the desktop ran on, and a restart could lose the alarm

**Found by** the review of bd0bd81, from what guarantees.md admitted. No trigger is known in today's guests: the tests write to the paused memory from outside.

**How it showed.** The source's full hash found that the memory which had arrived was wrong, and the desktop ran on with it, under an alarm. There was no alarm either if the source's daemon ended at any time between RELEASE and the other site's answer.

**Cause.** The news was in a map in one daemon. Before that, the evidence was too: the guest's process ended as soon as the move had, and only the daemon still held its memory.

**Fix.** Each link of the chain now outlives the daemon.

1. At the pause the source leaves the root that the cutover checks in the guest's control page. That note holds only until the guest is resumed, so a desktop that stayed is never hashed against it.
2. The process ends only once it has been hashed, and a mismatch recorded. A daemon that finds such a process hashes it itself.
3. The source's ledger owes the mismatch until it is confirmed, and the [outbox](../outbox.md) sends it to the desktop's last known site and to its registrars. Before, it followed the desktop's trail, which one silent site broke.
4. The desktop's ledger reboots it, unless it has booted since that move. `History.Booted` tells, and also makes a repeat harmless.

| What to do with the desktop | Gains | Costs |
|---|---|---|
| Pause it, and let an operator choose | The user might save their work | What they save may be wrong. It is a new state for drains, moves, failovers and version 3 to get right, and a service stays down until someone looks |
| Stop it | Nothing more is written | The memory is lost all the same, and a service stays down |
| **Reboot it** | It is what follows every other loss of memory, so `connect`, `desktop show` and the metrics explain it already, and nobody has to act | Unsaved work goes, perhaps for a page that was never read again |

Holding the desktop's writes until the hash is done would make it exact. For 8 GiB that is 6 core-seconds of every move, against a freeze of 500 ms.

**What was left**, until [wrong-memory-until-audit](wrong-memory-until-audit.md) and [wrong-memory-for-good](wrong-memory-for-good.md). The desktop runs for the time of the hash and a round trip, or until a partition ends, for which the source's site has an alarm. If the source's machine fails before the hash is done, or its daemon twice, or the process is too slow to answer the next daemon as it starts, nothing can tell any more.
Rebooting then as a precaution would turn one ordinary crash into reboots at another site, against a fault that has never been seen.

**Cost.** A source's process, and the seal on its replica, last longer by the hash. A move that matches still writes nothing more to any ledger.

**Test.** `TestAMoveWhoseTrackerMissedAWriteSaysSo` and `TestASourcesNextDaemonFindsAMissedWrite` on real nodes, the four `TestAMismatch…` in the simulation, and `TestASealedGuestEndsOnlyAfterItsAudit`.

## What that left open

A desktop of up to 256 MiB used to go unchecked after five abandoned pauses, or if its check failed. It now leaves only by a pause that has read all of its memory, which `TestWhichPausesCheckAllOfTheMemory` asserts.
The cost is that such a move is refused where a starved source would have got it through unchecked.

A larger desktop whose check did not fit still ran before it was verified. These ways to close that were weighed, and none was built at the time.

| Option | Against it |
|---|---|
| Refuse the move | 8 GiB take a core a second, so few real desktops could move, even off a failing host |
| Hold the desktop's writes and output until the source has a match | To its user that is the same freeze, in every large move. If the source dies the hold must end without a match, or in the reboot of a sound desktop |
| Check while the last delta travels | It gains one round trip, which is a few hundred MiB for each core |

## How it was closed

The first and the last of those together. The figure of a core-second for 8 GiB was right, and the conclusion was wrong: eight cores read it in a tenth of a second, once nothing serial stands before them.
RELEASE now waits for the check (M5), a move whose check cannot fit waits and is refused, and the memory is sealed. [checking-memory](../checking-memory.md#holding-release) has the design and its figures.
A rescue and `move_unverified` keep the old path, and the guarantees name both.

**Test.** `TestADesktopWritesNothingWhileItsMemoryIsUnverified` and `TestRandomFaultsWhileTrackersMissWrites` in the simulation, the model's rules 40 and 41, `TestOnlyItsGuestCanChangeASealedRegion`,
and on real nodes `TestAWriteThatTheTrackerMissedArrives` and `TestAMoveWhoseChecksAreLateGoesOnlyWhereAnOperatorAllowsIt`.
The first of these used to script a pause with no check, which only the two exceptions now have. It scripts checks that are slow, or find a write.
