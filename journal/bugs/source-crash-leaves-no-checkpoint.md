# A source whose host had a power cut in the cutover kept no checkpoint

**Found by** a tester of the operator's tools, at 77613513.

**How it showed.** The host lost power as ownership passed from a to b. With copying ahead off, the standby at a never got a checkpoint. Once b was lost the desktop could not be recovered, though a had three whole replicas.

**Cause.** Only the host knew the root of the paused disk, and only in its memory.

**Fix.** Once the disk is drained, the host proposes the pause's checkpoint to its ledger, and the cutover goes on meanwhile. The verdict MOVED keeps that as the record's `Parting`. Each replica whose disk has that root then keeps it by itself, even after a restart. A replica's position would not do: one that lags, or is being copied to, does not have the disk of that moment.

**Cost.** One more entry in the source's ledger for each move between sites, written during the freeze, and a checkpoint's description in each standby's record. Nothing waits for the entry, so it helps only if it has been committed, for which it has at least a round trip between the sites. A site in protocol version 4 relies on its host as before.

**Test.** `TestASourceKeepsACheckpointThoughItsHostDoesNotHearTheVerdict`.

**What 7abad894 left.** A source in version 4. A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.

**A host that ends before the entry is committed** also left no checkpoint. The destination's host knows the same root, since the checksums matched. So it records that with MOVED, and the verdict takes it to the source's ledger, which uses it if it has no word from its own host.
The source does not then know the disk's position, and takes one after all that it gave out, which errs towards setting the checkpoint aside. The time is by the destination's clock, since that host acknowledged the next write.

Holding RELEASE back until the entry was committed would have been simpler. But a source whose ledger is slow could then move nothing away, not even to rescue it.
`TestASourceKeepsACheckpointThoughItsHostEndsBeforeItsLedgerHasHeardOfThePause` has the case.

**If the destination's host fails too,** its site settles by a poll, and nobody knows the root. Release 6 still counted the disk at the source as the off-site copy, so `offsite list` was wrong, and no copy was due for half an hour. Such an arrival now counts none, and its copy is due within ten minutes, at the same site, which has nearly all of it. The cost is that wait for a source which did keep a checkpoint. The test is `TestNoCopyIsCountedAtASourceIfBothHostsEndInTheCutover`.
