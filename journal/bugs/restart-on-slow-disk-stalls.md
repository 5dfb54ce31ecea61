# A restart on one slow disk stalled writes for five syncs

**Found by** the review of cf2d4c0.

**How it showed.** With syncs of 2 s at the host alone, a restart of its daemon held writes for 8 to 10 s.

**Cause.** The daemon synced its folders, its ledger and each replica, one after another, before it used them.

**Fix.** A log can be resumed, which leaves the sync to its first `Sync`. An intact ledger starts at once, and its votes and acknowledgements wait for the disk as they always do. A hosted replica starts from what its files and spills show, and keeps the spills until it has synced.
A replica in a cutover, or one with a torn tail, still synced first, [until later](restart-waits-for-torn-tail.md).

**Cost.** None.

**Test.** `TestARestartOnASlowDiskWaitsForNoSync` in `internal/lab/sim`.
