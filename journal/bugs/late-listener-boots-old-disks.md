# Two snapshots booted if the nodes that had heard from them answered late

**Found by** a tester of the [logbooks](../logbooks.md).

**Status** partly open.

**How it showed.** One node was off, and the other two went back to snapshots. The site started 15 s before its WAN did. The desktop waited for the other site, and then booted without an acknowledged write, and with no alarm.

**Cause.** A replica gives silent listeners 2 s, and the failover then chose a disk for good.

**Fix.** While a restarted site waits for others (N5), it chooses no disk if two replicas ran on after another last heard from them, or one did and a second is restored. It reads them again until 2 s after that wait has ended.

**Cost.** After such a staggered power cut with the WAN down, the boot is up to 2 s later. Meanwhile `status` calls the failover stuck, and `site recover` asks the operator to accept a loss that may not have happened.

**A wrong guess** was that a replica which another has never heard from has outlasted it. That is also so in a node's first second, and four scripts of plain power cuts and restores then waited.

**What is left.** A listener's answer after 2 s still counts for nothing if the site has no other to wait for, as with the fourth node of an only site, or if the disks show no sign of having outlasted the third. That is a snapshot from within 2.5 s of the third's stop, or of an incarnation that it never heard from.
Waiting for every listener would let one dead node stop a site's recovery. An alarm on a late answer would cost nothing, but needs the ledger to keep the incarnations that a failover trusted. It has not been tried.

**Tests.** `TestTwoSnapshotsWaitForAnOperatorThoughTheirListenersAnswerLate` and `TestSoundDisksThatWaitForListenersBootWithNoAlarm`. `TestAListenerThatAnswersAfterTheFailoverStillShowsTwoSnapshots` shows what is left.
