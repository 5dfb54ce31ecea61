# A newer disk that was put back was ignored, and then overwritten

**Found by** a tester of the runbook for two old disks.

**How it showed.** After a failover, two nodes were restored from earlier backups, and the desktop waited. The operator put one real folder back. It still waited, and `site recover` booted an old disk and overwrote the newer.

**Cause.** The old ledger did not know the newer disk's term, and D10 took that stray for empty since two others looked sound. One of those was known to be restored, so it proved nothing.

**Fix.** A restored replica does not count against a stray. The desktop boots from the newer disk by itself.
That alone used the stray's epoch again in 3 of 20 seeds, so the failover first tells the ledger that it is old.

**Cost.** None.

**Test.** `TestANewerDiskThatIsPutBackBesideARestoredOneKeepsItsWrites`.
