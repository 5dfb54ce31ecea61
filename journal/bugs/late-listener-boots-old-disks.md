# Two snapshots booted if the nodes that had heard from them answered late

**Found by** a tester of the [logbooks](../logbooks.md).

**How it showed.** One node was off, and the other two went back to snapshots. The site started 15 s before its WAN did. The desktop waited for the other site, and then booted without an acknowledged write, and with no alarm.

**Cause.** A replica gives silent listeners 2 s, and the failover then chose a disk for good.

**Fix.** While a restarted site waits for others (N5), it chooses no disk if two replicas ran on after another last heard from them, or one did and a second is restored. It reads them again until 2 s after that wait has ended.

**Cost.** After such a staggered power cut with the WAN down, the boot is up to 2 s later. Meanwhile `status` calls the failover stuck, and `site recover` asks the operator to accept a loss that may not have happened.

**A wrong guess** was that a replica which another has never heard from has outlasted it. That is also so in a node's first second, and four scripts of plain power cuts and restores then waited.

**Second fix.** Each replica says which listeners are silent. The failover waits for them, at any site and for any time, if no listener and no listed replica has answered, or if two disks ran on after all that have. `status` names them.
A held desktop whose disks show no such sign still gets a host, so that it can take orders. It boots once they have answered, and its failover is run again if they show two old disks.
Running it again in every case was tried, and ended the requests that waited for its disk.

**Its cost.** After a power cut, an only site of four waits for its fourth node, or for `site recover`. So does a site of three whose witnesses have answered, while both sites that listen to it are silent.

**Third fix.** A listener that stopped along with the third replica, just as the snapshots were taken, answers for one that heard more and is late. Those that answer then hold what a plain power cut leaves, so the only fix is to wait for every listener. It now [does](../outliving-a-restart.md), in its own site, and for as many other sites as end a review's hold. So one dead node holds all of a large site's desktops after a power cut, until an operator's word.

**Tests.** `internal/lab/sim/listeners_test.go`. `TestALateListenerOutweighsOneThatStoppedWithTheThirdReplica` checks the third fix.
