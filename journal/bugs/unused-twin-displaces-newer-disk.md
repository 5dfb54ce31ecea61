# An unused or deleted copy displaces a newer disk

**Found by** a tester of restores.

**How it shows.** A desktop moves from a to b and is written there. Both sites are restored to before the move, and then b's newer disks are put back. They are set aside as `stale`, though the copy at a has not run since, or has been deleted. Erasing that copy erases them too.

**Cause.** [The fix that protects a running desktop](restored-twin-kills-live-desktop.md) let any copy prevail that had passed its review.

**Fix.** The ledger records since when a stopped desktop has neither run nor had its disk opened. A copy prevails only if it is not deleted, and has been used since the other left its site. Both times are by that site's clocks. Otherwise the moves decide.

**Rejected.** Asking only whether it is stopped: one that was used and then stopped would lose its writes. A flag that each review clears: a power cut would clear it too.

**Cost.** Opening a disk only to read it counts as a use. So does a stop after the restore, even one by the site itself, and so does any stop from before protocol version 5.

**What was left, and its fix.** Those cases displaced the newer disk. A restored ledger cannot say when a desktop that it has as running last ran, and no ledger hears of writes to an open disk. [Keeping both twins](../twins.md) replaced the dates by the disks' lineages, and asks an operator where those show no descent.

**Test.** `TestARestoreThatRedoesAMoveKeepsBothCopiesUntilAnOperatorChooses` and `TestErasingOneTwinCostsTheOtherNothing`.
