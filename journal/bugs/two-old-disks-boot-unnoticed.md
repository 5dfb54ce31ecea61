# A disk that lacked writes could boot unnoticed

**Found by** the review of cf2d4c0. The guarantees admitted it.

**How it showed.** With two of a desktop's disks lost or old, and the third lagging, a failover booted the best that was left and said nothing.

**Cause.** Q1 accepts all three replicas in any incarnation, which is right for one bad disk. Nothing recorded that a quorum had been of that kind.

**Fix.** Such a failover is recorded as `disk.doubted`, and `status` names the desktop for a day.
After a power cut every replica is unlisted, so each now also says where its files come from. Two that are damaged, below the floor or copies raise the alarm. A copy is told by an [imprint](../marks.md) in the desktop's folder, or by a segment that is dated before its own birth, as `rsync` leaves it.
A snapshot of a whole disk keeps all that, but not the time. So the alarm is also raised unless the three disks last ran, or last held a lease, within 20 s of each other.

**Cost.** Two machines that restart together raise the alarm even if their disks are sound. So does a power cut while a node is down, and a site whose nodes are switched off minutes apart. One small synced file for each replica.

**Status** open: the writes are gone, but another site could be told enough to raise an alarm. A write is acknowledged on two disks, and both have lost it.
Nor can every such boot be told from a sound one. Let node C stop, let A and B be snapshotted in that moment, write on, cut the power, and restore both. All three disks now hold just what a power cut at that moment would have left.
So only an alarm after every power cut would cover it, and that would tell an operator nothing. It gives the event `disk.trusted`.

**Test.** `TestAFailoverSaysWhenItMayHaveLostWrites` and `TestABootFromTwoRestoredDisksAfterAPowerCutRaisesAnAlarm` in `internal/lab/sim`, and `TestAPowerCutRaisesAnAlarmOnceTwoDisksAreRestored` on real nodes. `TestTwoDisksThatArePutBackWhileTheThirdLagsAreNoticed` plays that history.
