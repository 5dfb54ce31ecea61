# A restored site booted a half rolled-back disk

**Found by** a tester of release 7.

**How it showed.** A rollback began between the voters' backups and another node's. After the restore the desktop booted on a disk that was part snapshot, with no alarm that said so.

**Cause.** The failover took the highest position, and only the ledger knew of rollbacks. A replica's label names them now, but a daemon replaced it by what its ledger said without reading it.

**Fix.** A daemon reads the labels as it starts, and keeps a rollback that its ledger has forgotten until the replica is written again. The failover [passes over such a replica, or halts the desktop](../mixtures.md). The same goes for one that was catching up.

**Cost.** One small read for each folder as a daemon starts.

**Tests.** Those of `mixture_test.go` in the simulation, with ledgers from before, during and after the rollback.
