# One silent site blocked orders that did not concern it

**Found by** a reading of the manual's limits at 044f7a6.

**Cause.** Each asked every site, where only some could know better.

| What waited | Fix |
|---|---|
| `bulk-create` and `token bulk-issue` | Only the rows that need the silent site are left. A name's registrar refuses one that is taken |
| A new site's names | It needs only the site that had each |
| The erasure of an imported desktop's layer | Silence counts only if the layer has been an image's at this site, since nothing else leaves another site needing a layer that it lacks |

**Cost.** A token that is issued meanwhile misses a desktop at the silent site, which the command says.

**Open.** Collection still waits, since the silent site may have yet to fetch a layer. The erasure's rule would free some, but a ledger remembers only its latest replaced images, so it could delete a last copy. It has not been built. `TestALayerThatNoImageHasUsedIsCollectedWhileASiteIsSilent` shows it.

**Why a recovery must wait.** A cutover needs only its two sites, and a witness learns neither the desktop nor its destination. So the sites that answer hold the same bytes whether the desktop ended with the lost site, or had moved to the silent one and runs there.
A recovery would then run it twice, or give up writes that a healthy site has. To tell the cases apart, every move would have to wait for a third site to record it, so that one silent site of three blocked moves instead.

**A second reader** tried to refute this, by reading it and the rules. It holds for three sites, where a move must go on while the third is down.
It does not hold for four or more. There every move already waits for f + 1 witnesses (W2), and that they learn neither the desktop nor its destination is a choice. If a serial carried both, all but f of the lost site's witnesses would name each site that a desktop may have gone to, and its recovery would need only those, its registrar and the fence (R12).
Moves would wait no longer, and witnesses would keep a record for each desktop. A site that had no witnesses, or had dismissed them, would still need every answer. So for large clusters this stays a bug. The rule has not been modelled or built.

**A copy needs no answer.** `desktop recover --as` boots a checkpoint while any number of sites are silent, so the wait no longer keeps a user from their disk.
Recovery under the old name still waits. Knowing where the desktop may have gone is not enough. A deletion, a change of user or a revocation counts once one other site has it (R7), which may be the silent one, and a registrar grants the claim only after a name sync with all (N2). Each would need the same change as the moves.

**A shortcut that was turned down.** A checkpoint waits for a serial too (W2). If the lost site's witnesses knew of no later serial, nothing could have left since, and no other site need answer. That would pass this bug's test, whose site is idle.
A working site issues a serial or two a second, so it would never apply there. The fence needs the silent site as well, unless the lost one is off: a site that has not heard of the loss goes on granting it leases (R11).
Until then the wait loses nothing, and has two ways round it: the copy, or declaring the silent site lost.

**Tests.** `TestNoSilentSiteHoldsUpAnother` and `TestANewSiteGrantsNamesWhileAnotherIsSilent`. `TestARecoveryWaitsForNoSiteThatItsDesktopNeverVisited` shows the wait among four sites, and is expected to fail.
