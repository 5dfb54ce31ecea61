# A revoked admin's key could still sign the loss of a site

**Found by** a reading of the manual's limits.

**How it showed.** A node that had once seen an admin's token could lock any site out for good.

**Cause.** A loss must outlast its admin, so every key in the roster counted. A signature has no date that could be believed.

**Fix.** A client with a key signs the loss itself. And after a revocation, a signer lists in the roster the sites that are lost by then. The key proves no other loss.
The signer first sees that every site has the revocation, and knows of no further loss. Listing them with the revocation was simpler, but a signer that was cut off would then disbelieve its own site's loss, and run on.

**Cost.** The key stays good while a site is silent and not declared lost. One node's word is still enough while an admin has a credential with no key, since dropping that rule would revive sites that were lost unsigned.

**Test.** `TestARetiredKeyProvesOnlyTheLossesBeforeIt`, `TestNoKeyIsRetiredWhileASiteMayKnowOfAnotherLoss` and `TestARevocationNamesTheSitesThatHaveNotHeard`.
