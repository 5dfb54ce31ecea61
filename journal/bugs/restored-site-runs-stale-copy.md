# A restored site ran a desktop that had left

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** A site was restored from before a desktop left it, and started with no WAN. Both sites ran the desktop, until they were in touch.

**Cause.** The review after a whole site's restart held moves and tokens, and no boot.

**Fix.** A held desktop does not boot (N5), after `site recover` as well. [Witnesses](../witnesses.md) keep one silent site from holding every boot after a power cut.

**Not chosen.** One other site's word, or a registrar's, is too little: only the destination need know of a move, and it may be the silent one.

**Cost.** After a power cut, boots wait for the other sites' answers, and 2 s more if one is silent. They wait for an operator's `--not-restored` if the site is cut off, or if any site is silent among up to three.
After a restore that shows, they wait until every site has answered or is declared lost.

**What is left.** A witness that has restarted is believed, or else a blackout of all sites would keep every desktop off until the last was back. So a site is misled if all the witnesses that answer it were restored too, and none has heard from it since.
So is a site that is restored, with its roster, from when it was the only one.

**Tests.** `TestARestoredSiteThatIsCutOffBootsNoDesktopThatHasLeft` and `witnesses_test.go` in the simulation, and `spec/witness.pml`.
