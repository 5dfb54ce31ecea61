# A restored site ran a desktop that had left

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** A site was restored from before a desktop left it, and started with no WAN. Both sites ran the desktop, until they were in touch.

**Cause.** The review after a whole site's restart held moves and tokens, and no boot.

**Fix.** A held desktop does not boot (N5), after `site recover` as well. [Witnesses](../witnesses.md) keep one silent site from holding every boot after a power cut.

**Not chosen.** One other site's word, or a registrar's, is too little: only the destination need know of a move, and it may be the silent one.

**Cost.** After a power cut, boots wait for the other sites' answers, and 2 s more if one is silent. They wait for an operator's `--not-restored` if the site is cut off, or if any site is silent among up to three.
After a restore that shows, they wait until every site has answered or is declared lost.

**Lost witnesses.** One that was declared lost counted as having confirmed every serial, yet answered a backup from before its loss. It now counts so only if it was declared `--switched-off`, and the witnesses change only with a serial that was issued after the sites did.
That alone held up moves among four sites whenever one was lost and one path was cut. So it also counts once a witness says that every site has recorded the loss, since any survivor then tells a backup of it.
Moves still wait for a site that has been silent to all since the loss, or for an operator. The tests are `TestALostWitnessThatIsLeftOnVouchesForNoRestoredSite` and `TestALossThatAllHaveRecordedHoldsUpNoMoveBehindACut`.

**What is left, and why.** Take a site that starts from snapshots, and the sites that answer it. If none of those holds anything from after the snapshots, every disk and message is the same as after a power cut at that moment, with the rest silent.
So a rule that boots after such a power cut boots the stale copy, and waiting for every site lets any silent one close a site that has lost power. Even that fails if the roster went back too, to when the site was the only one.
A move first reaches f + 1 witnesses, and a boot hears all but f, so some witness that answers does know, unless:

- it was restored too, which the second fix below ends;
- an operator dismissed the witnesses, or said that lost ones were off, or that the site was not restored;
- all but f of the witnesses were declared lost together, and are still on, so that the site had to dismiss them.

The orders cannot go: without them, a site whose witnesses have really gone could never move or boot a desktop.

**A second reader** tried to refute this, by reading it and the code, and found that it holds only in part.

- It holds that a site which hears no other must wait. It also holds for a roster from when the site was the only one, and for the operators' orders.
- It does not hold for witnesses that were restored too. What looks the same is a power cut of the site *and of those witnesses*, and each of them knows that it has restarted. `Corroborated` counts its answer all the same.
  A witness could count only if it has been sent the site's serial since its own last restart. A power cut of one site would then wait as it does now, and only one that also takes over f witnesses would wait for every site. That is a cost and no proof.

**Second fix.** A witness counts only if it answers in the [era](../outliving-a-restart.md) that the asking ledger has on record.

**Tests.** `TestARestoredSiteThatIsCutOffBootsNoDesktopThatHasLeft` and `witnesses_test.go` in the simulation, and `spec/witness.pml`.

`TestWitnessesThatAreRestoredTooLetNoStaleCopyBoot` checks the second fix.
