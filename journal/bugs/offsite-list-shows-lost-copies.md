# After a site's restore, others counted off-site copies that were gone

**Found by** a tester of release 6.

**How it showed.** West kept east's copies, and was restored from older backups. `offsite list` still said that all could be recovered. When east was lost, one could not, and four lacked earlier writes.

**Cause.** Only an eviction or a site's loss withdrew a copy from the record, and a ledger that has gone back evicts nothing.

**Fix.** A site that [goes back](../going-back.md) tells all others until they confirm. They count no copy there until its host has renewed it, and survey their snapshots again. The site does the same with its own desktops' copies.

**Cost.** Copies that are still whole count as none for two to ten minutes, or longer on a full link. A power cut costs nothing.

**Tests.** `TestAnOffsiteCopyStopsCountingOnlyIfItsSiteHasGoneBack` and `TestACopyAtASiteThatWentBackCountsOnlyOnceItIsConfirmed`.
