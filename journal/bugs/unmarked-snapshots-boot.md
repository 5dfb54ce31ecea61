# Two snapshots without their marks booted unnoticed

**Found by** a tester of the [logbooks](../logbooks.md).

**How it showed.** One node was off. The other two went back to snapshots and lost `run_dir/marks`, with no reboot. The desktop booted without an acknowledged write, though another site had heard from both since.

**Cause.** Each node kept its incarnation, so its new daemon's first entry was later than all that its listeners had heard. And a host with no mark asked only its peers, which were as old.

**Fix.** With each entry a daemon says which it found on the disk, and when it began. A listener that has heard of one in between notes that the incarnation went back, and an unlisted replica of it counts as restored.
A host with no mark asks its listeners too, unless both peers are listed and live.

**Cost.** Two more numbers in each logbook datagram. Such a host waits up to 2 s for silent listeners, and if its disk has gone back, the desktop reboots even if it lost no write.

**A wrong guess** was that a failover always judges these disks. The simulation showed the host booting again on its peers' word.

**Test.** `TestTwoSnapshotsThatHaveLostTheirMarksWaitForAnOperator`. `spec/putback.pml` does not model a daemon's restart.
