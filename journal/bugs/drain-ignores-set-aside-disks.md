# A site was called empty while it held the only copies of a disk

**Found by** a tester.

**How it showed.** After a lost ledger, `site drain` said that the site was empty, and `node remove` and `site declare-lost` said nothing of the disks that were set aside there.

**Cause.** None of them looked at those copies.

**Fix.** A removal waits while its node has any such copy. At first another node's copy excused it, but that may be older or damaged. A site's drain, which also serves for upkeep, and the plan for a lost node name them.

**Cost.** An operator must remove such a folder before `node remove` ends.

**Test.** `TestWhatLeavesNamesTheDisksThatItHasSetAside`, `TestDisksAreSavedFromASiteThatHasLostEveryLedger`.
