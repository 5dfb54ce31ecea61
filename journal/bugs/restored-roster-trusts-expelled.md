# A restored site took an expelled node's word on the roster

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** A site was restored with its roster, and the only node of another site that answered had been expelled since. Revoked operators could then open desktops.

**Cause.** One node's roster counted as a comparison.

**Fix.** It takes most nodes of one other site, by the roster as it is after their answers.

**Cost.** An operator waits if no other site has most of its nodes in reach.

**What is left.** Most nodes of a site that has been expelled whole are still believed.

**Test.** `TestOneNodeThatMayHaveBeenExpelledConfirmsNoRoster`.
