# A deleted desktop was recovered, and its ended token worked

**Found by** the review of cf2d4c0.

**How it showed.** A desktop was deleted while a standby's site was away, and its own site was then lost. `desktop recover` booted it. Likewise a recovery undid an `assign`, a lost site's erasures were forgotten, and `site recover` could lose revocations.

**Cause.** Only the standbys' sites were told of a deletion, and sightings left it out. Nobody was told of an `assign`. A revocation was sent once.

**Fix.** Sightings carry the last deletion's epoch, and the registrars are told of it (R7). From an older checkpoint the desktop comes back deleted, which a restore can undo. An `assign` is sent to the standbys' sites as a revocation is. After a loss each site asks the registrars about its standbys, which carries out erasures. A name sync has every site send its revocations again.

**Cost.** A deletion sends two more messages. A desktop that was deleted and restored after its checkpoint must be restored again. What never left the lost site is still lost with it, and [the command now says so](deletion-dies-with-its-site.md).

**Test.** `TestADesktopThatWasDeletedAfterItsCheckpointComesBackDeleted`, `TestARecoveryDoesNotGiveADesktopBackToItsLastUser`, and in the simulation `TestAStandbysSiteFindsOutWhatBecameOfALostSitesDesktop` and `TestARecoveredSiteIsToldOfRevocationsAgain`.
