# A site that was restored from a backup ran desktops that had left

**Found by** the review of cf2d4c0.

**How it showed.** With all three data folders put back, a desktop ran at two sites, names were granted twice, and an old disk replaced a newer checkpoint.

**Cause.** A census compares only the site's own logs, and all were equally old.

**Fix.** A daemon that restarts and meets no node that has been up since it joined says so, and the ledger reviews itself (N4). The lease that a boot waits out anyway is longer than that takes. Any proof of age lifts the epochs, so none that another site has heard of is used again. The checkpoint is the matter of [recover-overwrites-checkpoint](recover-overwrites-checkpoint.md). See [reviewing-old-ledgers.md](../reviewing-old-ledgers.md).

**Cost.** After a power cut, a desktop stays at its site, and its name is not granted, while one of that name's two registrars is silent.

**Test.** `TestARestoredSiteDoesNotRunADesktopThatHasLeft` in the simulation, `TestASiteThatIsRestoredFromABackupDefersToTheOthers` end to end, and `TestARestoredLedgerTakesNoEpochThatAnotherSiteHasHeardOf`.
