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

**Tests.** `TestNoSilentSiteHoldsUpAnother` and `TestANewSiteGrantsNamesWhileAnotherIsSilent`.
