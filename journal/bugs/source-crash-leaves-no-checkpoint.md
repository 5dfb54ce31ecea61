# A source whose host had a power cut in the cutover kept no checkpoint

**Found by** a tester of the operator's tools, at 77613513.

**How it showed.** The host lost power as ownership passed from a to b. With copying ahead off, the standby at a never got a checkpoint. Once b was lost the desktop could not be recovered, though a had three whole replicas.

**Cause.** Only the host knew the root of the paused disk, and only in its memory.

**Fix.** Once the disk is drained, the host proposes the pause's checkpoint to its ledger, and the cutover goes on meanwhile. The verdict MOVED keeps that as the record's `Parting`. Each replica whose disk has that root then keeps it by itself, even after a restart. A replica's position would not do: one that lags, or is being copied to, does not have the disk of that moment.

**Cost.** One more entry in the source's ledger for each move between sites, written during the freeze, and a checkpoint's description in each standby's record. Nothing waits for the entry, so it helps only if it has been committed, for which it has at least a round trip between the sites. A site in protocol version 4 relies on its host as before.

**Test.** `TestASourceKeepsACheckpointThoughItsHostDoesNotHearTheVerdict`.

**What 7abad894 left.** A source in version 4. A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
A power cut before the entry is committed still leaves that standby without a checkpoint until the next copy to it, and `desktop show` lists none. That is still open, and `TestASourceKeepsACheckpointThoughItsHostEndsBeforeItsLedgerHasHeardOfThePause` shows it.
