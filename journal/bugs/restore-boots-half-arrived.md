# A restored site booted a half-copied standby

**Found by** a tester of release 7.

**How it showed.** A site's nodes were backed up seconds apart while a desktop moved in, and were later restored. The desktop booted with over 40% of its blocks the image's. The next off-site renewal replaced the whole copies at its old site.

**Cause.** One voter's ledger was from after the arrival, and the replicas from before. An arrival's floor is the start of the term in which its standby was filled, so any part of the transfer passed it.

**Fix.** A replica that has neither logged the arrival's OPEN nor been written since [says that it is a mixture](../mixtures.md). The desktop is halted with that reason, and other sites set their checkpoints aside. `node backup` also opens the ledger before the desktops, and a label after its store.

**Cost.** An operator must import the old site's checkpoint, or start the mixture. A ledger in protocol version 6 halts nothing, but has the checkpoints set aside.

**Tests.** `TestARestoredSiteBootsNoStandbyFromBeforeTheCutover` and `TestABackupHasALogFromBeforeItsStoresAndLabelsFromAfter`.
