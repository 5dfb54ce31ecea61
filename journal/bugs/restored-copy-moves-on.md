# A restored site's stale copy could move on

**Found by** the author of the fix that it limited, from reading.

**How it showed.** A desktop moved to a site that was cut off from both of the name's registrars. Its old site was restored from a backup, heard nothing against its stale copy from them, and could move that on. It then ran twice for good.

**Cause.** After a restart of all its nodes a site waited only for the registrars.

**Fix.** It waits for every site, as a forced ledger does (N5).

No shorter wait is safe. Of three sites, A must be able to move a desktop to C while B is down. If A is then restored and C is silent, A and B see exactly what they would after a power cut of A with no move.
Letting the copy leave and hunting it down later would need every desktop to carry its lineage, which a site in protocol version 2 would drop.
The operator does know whether a backup was put back, so `site recover --not-restored` ends the wait.

A restored site that is cut off still boots its stale copy, since it would otherwise boot nothing after a power cut either. That is all that is left of the exception to "One owner".

**Cost.** After a whole site's power cut, one silent site holds all its moves out and its names, where it held those of which it was a registrar: two in three, among three sites.

**Test.** `TestASiteThatIsRestoredBeforeARegistrarHasHeardOfAMoveHarmsNoOther` in the simulation, `review.pml`, and `TestAnOperatorLetsDesktopsLeaveARestartedSiteWhileAnotherIsOff` on real nodes.
