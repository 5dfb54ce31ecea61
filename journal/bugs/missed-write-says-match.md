# A move whose tracker had missed a write still said that its checksums matched

**Found by** the review of cf2d4c0.

**How it showed.** The source hashes the whole memory after a move. If that differed from what was sent, it logged "cannot audit the memory", and nothing else followed. No trigger is known in today's guests.

**Cause.** The move's record has left with the desktop by then.

**Fix.** The source sends the true hash after the desktop, through any sites that it has gone on to, until a ledger has it. The move then shows `DIFFER` and a reason, with a `move.mismatch` event and an alarm for a day.
The move cannot be prevented, since a full hash of 8 GiB does not fit a freeze. 
At first `driftdesk move` returned before the hash was done, and so still printed "match". It now asks the source for that hash, and waits for it. Recording every full hash in the ledger would have cost each move an entry and a message.

**Cost.** `move` and `move watch` end later by the hash, or by 3 s if the source is silent. A ledger command of protocol version 3. The desktop ran on, and a restart could lose the news: see [wrong-memory-runs-on](wrong-memory-runs-on.md).

**Test.** `TestAMoveWhoseTrackerMissedAWriteSaysSo` and `TestAMoveThatWasCheckedInItsPauseNeedsNoMoreFromItsSource` in lab/e2e.
