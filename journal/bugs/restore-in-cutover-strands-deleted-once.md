# A restore to the middle of a cutover stranded a desktop that had once been deleted

**Found by** a tester of the core.

**Status** fixed.

**How it showed.** Site a was backed up while a desktop left it. The desktop came back, was deleted and was restored. After a was put back, the desktop ran nowhere, and could be neither recovered, discarded nor made again.

**Cause.** The later deletion ended the doubt about the cutover, and the ledger learned a sighting at its own site. Only the start of a review looks for such records, and the review had begun.

**Fix.** `EndDoubt` hands such a sighting to the review as missing, or begins one. The desktop is then reported as lost, and `desktop recover` boots its standby.

**Tried.** To learn the sighting and then ask whether the record is `misplaced` misses one that still has sites to tell.

**Cost.** One more round of the review.

**Tests.** `TestARestoredSourceReportsAsLostADesktopThatWasOnceDeletedAndHadReturned` and `TestADoubtThatEndsWithTheDesktopAtThisSiteReportsItAsLost`.
