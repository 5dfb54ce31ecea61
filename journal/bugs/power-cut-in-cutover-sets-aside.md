# A recovery in the middle of a cutover set the source's copies aside

**Found by** the simulation, once it used the real plan of `site recover`.

**How it showed.** A site lost its power just after handing a desktop over, and was recovered without one node. Its copies were set aside as `stale`, under an alarm, where a verdict would have kept them as a standby. Nothing was lost.

**Cause.** A forced ledger gave up every resident that another site had in a later epoch, as if it had lost the entries of that move.

**Fix.** If that epoch and site are those of the attempt that is open, the ledger closes it as MOVED, and the plan says that the disks stay as a standby.
Any later epoch still sets them aside, since lost entries may have ended that attempt, and the desktop may have written here since.

Leaving the attempt open for its verdict would be wrong: the destination forgets MOVED once the source has confirmed it, perhaps by a lost entry, and then answers STAYED.

**Cost.** None.

**Test.** `TestARecoveryInTheMiddleOfACutoverKeepsTheSourcesCopiesAsAStandby`. The random worlds no longer allow such a copy to be set aside.
