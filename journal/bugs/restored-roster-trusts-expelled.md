# A restored site took an expelled node's word on the roster

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** A site was restored with its roster, and the only node of another site that answered had been expelled since. Revoked operators could then open desktops.

**Cause.** One node's roster counted as a comparison.

**Fix.** It takes most nodes of half of the other sites, among up to six, by the roster as it is after their answers. Once the restore shows, it takes more than half.

**Cost.** An operator waits if fewer are in reach, or [answers for a credential at the machine](restored-site-obeys-revoked-admin.md).

**What is left.** So many sites that have been expelled whole, and left on, are still believed. They and the restored site hold only what they held before the expulsion, so nothing tells that from a restore with no expulsion. In a cluster of two, there is nobody else to wait for.

**A second reader** tried to refute this, by reading it and `Keeper.Compare`. It holds if every other site of the restored roster has been expelled, as in a cluster of two.
Otherwise it does not: the site that did the expelling is in that roster and knows, so waiting for every site would close the gap. That would let any silent site keep operators out after a restart, which is a cost and no proof.
The comparison also ends as soon as enough have answered, so expelled sites can win while a sound one is in reach but slower, until its gossip arrives. Among more than six others, half of the six that are drawn is enough. So this stays a bug.

**Test.** `TestOneNodeThatMayHaveBeenExpelledConfirmsNoRoster`. `TestASiteThatMayHaveBeenExpelledWholeConfirmsNoRoster` shows what is left, and is expected to fail.
