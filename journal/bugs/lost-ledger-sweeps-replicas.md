# A site that lost only its ledgers deleted its replicas

**Found by** the review of cf2d4c0.

**How it showed.** With the file `ledger` missing or damaged on all three nodes, they founded an empty one, learned the names from other sites, and deleted every folder.

**Cause.** As in [empty-data-folders-wipe-site](empty-data-folders-wipe-site.md). A damaged file was also overwritten.

**Fix.** A node that has a desktop's folder or a damaged ledger counts as having served, even without the mark, as on the first start after an upgrade. The damaged file is kept. After `site recover` the folders go aside, and `node export` reads them by the label that each now has.

**Cost.** One small synced file for each new replica, which nothing waits for.

**Test.** `TestASiteThatHasLostItsLedgersKeepsItsReplicas` in the simulation, and `TestDisksAreSavedFromASiteThatHasLostEveryLedger` end to end.
