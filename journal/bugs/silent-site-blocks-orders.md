# One silent site blocked orders that did not concern it

**Found by** a reading of the manual's limits at 044f7a6.

**Cause.** Each asked every site, where only some could know better.

| What waited | Fix |
|---|---|
| `bulk-create` and `token bulk-issue` | Only the rows that need the silent site are left. A name's registrar refuses one that is taken |
| A new site's names | It needs only the site that had each |
| The erasure of an imported desktop's layer | Silence counts only if the layer has been an image's at this site, since nothing else leaves another site needing a layer that it lacks |

**Cost.** A token that is issued meanwhile misses a desktop at the silent site, which the command says.

**What is left.** The collection of an image's layers still waits, since the silent site may have yet to fetch them. So does a recovery, since the desktop may run there.

**Tests.** `TestNoSilentSiteHoldsUpAnother` and `TestANewSiteGrantsNamesWhileAnotherIsSilent`.
