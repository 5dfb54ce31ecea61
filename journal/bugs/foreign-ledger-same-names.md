# A ledger from another cluster with the same names was not noticed

**Found by** the author of [the fix that it limited](foreign-ledger-takes-site.md).

**How it showed.** A `ledger` file that was copied alone, as from a staging cluster, was opened as the node's own, and could take the site over.

**Cause.** Only the nodes' names tied the file to its site.

**Fix.** The file's second record names its cluster, and each start writes it. A file with another's label is kept as `ledger.unusable`, and copied from the other nodes. A new kind of record was rejected, since a node may go back to the last release during an upgrade. The label is a hard state that this passes over.

**Cost.** Some bytes. A file that 044f7a6 wrote last has no label, and must open, so a foreign one of those is still not noticed.

**Test.** `TestAnotherClustersLogIsNotOpenedThoughItsNodesHaveTheSameNames`. `TestAnotherClustersLogFromTheLastReleaseIsNotOpened` shows what is left, and is expected to fail.
