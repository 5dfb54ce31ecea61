# A ledger from another cluster with the same names was not noticed

**Found by** the author of [the fix that it limited](foreign-ledger-takes-site.md).

**How it showed.** A `ledger` file that was copied alone, as from a staging cluster, was opened as the node's own, and could take the site over.

**Cause.** Only the nodes' names tied the file to its site.

**Fix.** The file's second record names its cluster, and each start writes it. A file with another's label is kept as `ledger.unusable`, and copied from the other nodes. A new kind of record was rejected, since a node may go back to the last release during an upgrade. The label is a hard state that this passes over.

**What was left, and its fix.** A file that 044f7a6 wrote last has no label, and must open, so a foreign one of those was not noticed. Now the file `ledger.labelled` says that the folder has had a label, and [one without is unusable there](../without-proof.md).

**Cost.** A backup of 044f7a6 must be restored into an empty folder, as the manual asks anyway. Into a folder that has had no label, a foreign file of that age still passes: nothing in it tells it from an upgrade.

**Test.** `TestAnotherClustersLogIsNotOpenedThoughItsNodesHaveTheSameNames` and `TestALogWithNoLabelIsOpenedOnlyWhereThereHasBeenNoneWithOne`.
