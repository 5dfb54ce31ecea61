# A disk that lacked writes could boot unnoticed

**Found by** the review of cf2d4c0. The guarantees admitted it.

**How it showed.** With two of a desktop's disks lost or old, and the third lagging, a failover booted the best that was left and said nothing.

**Cause.** Q1 accepts all three replicas in any incarnation, which is right for one bad disk. Nothing recorded that a quorum had been of that kind.

**First fix.** Each replica says where its files come from. A copy is told by an [imprint](../marks.md) in the desktop's folder, or by a segment that is dated before its own birth, as `rsync` leaves it.
A snapshot of a whole disk keeps all that, so there was an alarm for it only if the three disks had stopped over 20 s apart.

**Second fix.** [Logbooks](../logbooks.md). Any node that has heard from a disk since its snapshot shows that it has gone back, and the desktop [waits for an operator](two-bad-disks-boot-anyway.md).
That is the third node for a snapshot from before it stopped, and otherwise a fourth, or a node of another site.

**What is left** are snapshots after which no other node has heard from the two. Either they are from the last second before the two stopped, or the last three if the third stopped only then, or the two were alone: a site of three that has no other site within reach.

**Why no design tells those from a power cut.** Let C stop, and A and B be saved. In one history the power then fails. In the other A and B first acknowledge a write, which reaches nobody else, and are then put back.
Every disk and memory in the cluster is now the same in both. So a rule must do the same in both, and has three choices:

| Choice | What it gives up |
|---|---|
| Boot | This bug |
| Wait for an operator | Recovery after every plain power cut |
| Acknowledge no write until a third node knows of it | A lone site of three would write nothing while one node is down, and any other would wait for the WAN at each write |

`spec/putback.pml` finds that history with `UNHEARD=1`.

**Tests.** The cases with snapshots in `TestADesktopWithTwoRestoredDisksWaitsForAnOperator`. `TestTwoUnannouncedSnapshotsThatNoNodeHasOutlivedPassForAPowerCut` shows what is left, which is now an [assumption](../assumptions.md).
