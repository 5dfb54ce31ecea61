# A site took moves while a node was down, and refused them while it repaired

**Found by** a tester of bd0bd81.

**How it showed.** A node came back, or a spare took its place, and a user's move with nothing to send was refused after 70 s. The dry run had forecast no wait.

**Cause.** Rule X4 allowed [a pair](../pairs.md) only while no third replica was catching up, and that disk got an equal share of a repair of all the site's. The dry run took the catching up as done.

**Fix.** Each step was measured on real nodes, with 1.1 GiB to repair through a port of 100 Mbit/s.

| Change | An idle desktop with a fresh standby | Four first visits that write their disks |
|---|---|---|
| None | Refused after 70 s | Not run |
| A pair will do, and a disk that a move needs is copied first | 1 s | Over 60 s, 39 s, and then the repair had ended |
| Other disks' copies pause during cutovers, and a standby's writes wait for no peer that is out of step or out of the attempt | Not run again | 5, 3, 5 and 4 s |

I had taken the first change for the whole fix. But a first visit has nothing to catch up on, so it is in step at the node under repair, which is also the emptiest and so its keeper.
Its last changes then queued behind the repair's, up to 8 MiB of them, and no moment came at which they fitted the freeze.
To leave a slow peer out would not help where that node is the keeper. Smaller pieces would slow every repair on disks whose syncs are slow.

A move onto the node under repair, or inside its site, still waits for that one disk: 15 s here. The dry run asks the disk's writer, and says so.

**Cost.** A desktop may arrive on two replicas, like the site's others at that time. A repair whose pieces take over 50 ms is up to half as fast while cutovers follow each other without a break.

**Test.** `TestAMoveGoesOntoAPairWhileTheThirdNodeIsRepaired` and `TestMovesArriveUnderAPartialCutOrARepair` in the simulation, whose random faults now have repairs. `TestADiskThatAMoveWaitsForGoesFirst` and `TestSlowRepairsWaitForCutoversButNotForEver`.
