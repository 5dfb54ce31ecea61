# A hang of all disks rebooted the desktops whose disk returned last

**Found by** a tester, in the first fix for [hung disks](hung-host-disk.md). It was never released.

**How it showed.** All three disks hung for 40 s, and one returned 3 s after the others. Its desktops were rebooted.

**Cause.** A hang was excused only if the ledger had it as shared, and the ledger is on those disks. So the host's clock ran throughout.

**Fix.** The clock stands at zero while half of the host's partners say, in their answers to its pings, that their disks hang or fail. That also covers errors that all nodes share for longer than `failover_after`.

**Cost.** A host whose disk stays bad after a shared fault waits a whole `failover_after` from its end.

**Test.** `TestTheHostWhoseDiskReturnsLastFromASharedFaultKeepsItsDesktop` in `internal/lab/sim`.
