# A clone took its original's earlier hardware

**Found by** a tester of release 6, by reading, and then shown by one of release 7.

**How it showed.** After `desktop set --memory`, a clone had the old memory until another snapshot was taken or dropped.

**Cause.** A node read the settings from the note beside its snapshots, which it rewrites only when those change.

**Fix.** It takes them from its site's ledger, and from the note only if that has none. A site that keeps only a standby knows of a change once that standby has heard of it.

**Cost.** None.

**Test.** `TestACloneGetsTheHardwareThatItsOriginalHasNow`.
