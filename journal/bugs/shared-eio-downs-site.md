# I/O errors that passed set sound copies aside

**Found by** a tester, in the first fix for [unreadable sectors](unreadable-sector.md). It was never released.

**How it showed.** Six seconds of EIO at the host rebooted its desktop. Twenty seconds on all three nodes set every copy aside, and the site stayed down.

**Cause.** A store that could not be opened for 3 s counted as damaged if the ledger had its peers as up. The ledger is on those same disks, so it could not record that they were not. The first test had failed reads of the replicas alone.

**Fix.** A copy is given up only once the ledger has recorded its own node as sick, which takes `failover_after` and a ledger that works, and then after 3 s more with the peers up. A host never gives its copy up: it resigns.
An unreadable ledger counts as damaged only if another file can be read and synced. A standby waits a minute for a block that it cannot read.

**Cost.** A node with one unreadable store is down for `failover_after` before that is rebuilt.

**Test.** `TestUnreadableSectors` in `internal/lab/sim`, in the parts about failed syncs that pass.
