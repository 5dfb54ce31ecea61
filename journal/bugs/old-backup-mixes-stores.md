# A backup from before stores had tags could mix with a newer store

**Found by** the author of [the fix that it limited](backup-mixes-two-stores.md).

**How it showed.** Copied over a replica that had been made anew, it opened as a disk that the desktop never had. A salvage called any such mixture whole, tags or not.

**Cause.** Segments that wider ones cover were removed unread, as what a rewrite has left.

**Fix.** They are read first. Each must be sealed, and one that ends where the wider one does must have its stamp, and agree with it on the pages that both have. An ID in each segment was rejected, since the old backups would have none.

That left two stores whose stamps were the same. Nor did anything notice a store's own backup, which puts an earlier end of the newest segment behind a later rewrite. So a rewrite now records its basis: a checksum of the last summary that it replaces, and how far the newest segment must reach. Earlier releases pass over that record, and their own rewrites have none.

**What was left, and its fix.** A backup could still mix with a rewrite of 044f7a6, which has no basis. Now [nothing is trusted without proof](../without-proof.md): covered segments under such a rewrite mean damage. So a replica that 044f7a6 left in the middle of a rewrite is copied from its peers.

**Cost.** An open after a crash in a rewrite reads a few more summaries. If one has rotted, or is the newest of the same store's backup, the replica is copied from its peers.

**Test.** `TestABackupThatIsCopiedOverAnotherStoreNeverMixesWithIt` and `TestABackupThatIsCopiedOverItsOwnStoreNeverMixesWithIt`. `TestABackupNeverMixesWithRewritesThatHaveNoBasis` has the rest.
