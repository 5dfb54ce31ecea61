# Desktops that a ledger of protocol version 2 had forgotten could never be recovered

**Found by** a tester.

**How it showed.** A site was restored from a backup of version 2, went on by `site recover`, and was then upgraded. Desktops that had arrived since the backup could be neither recovered, deleted nor created, and no alarm named them.

**Cause.** The name sync of version 2 recorded them as being at this very site. The review at the upgrade looked only for news that was later than its records.

**Fix.** A review begins by counting as missing each desktop that its ledger places here, and that is neither here nor on its way. Unless another site knows better, it is reported as lost. A first fix left out those with a standby here, which the tester showed to be as stuck.

**Cost.** None.

**Test.** `TestADesktopThatANameSyncInVersion2PlacedHereIsReportedAtTheUpgrade`.
