# A deletion erased a later checkpoint at a site in protocol version 3

**Found by** the author of the fix that it limited, from reading.

**How it showed.** A site was restored, and a desktop there was deleted. Its standby's site, which one absent node held in version 3, erased the checkpoint that had the only copy of the later writes.

**Cause.** Such a ledger cannot record the lineage that comes with a deletion, and heeded the deletion without it.

**Fix.** Each of the standby's nodes judges its checkpoint by that lineage, and leaves the deletion unanswered if it is later, until the site is upgraded. An erasure is still heeded at once.
Holding every deletion was tried first, and the simulation showed standbys that outstayed a mere power cut.

**Cost.** The standby stays until then, and `desktop deleted` lists it.

**What 7abad894 left.** If one of the standby's nodes has no checkpoint from after the backup, it heeds the deletion for all. This takes a site that has not finished the upgrade before last.

**The end of it.** A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
