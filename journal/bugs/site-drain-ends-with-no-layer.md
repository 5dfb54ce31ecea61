# A site was called empty while it had the only copies of a disk

**Found by** a tester of the operator's tools.

**How it showed.** A site's drain waited, since only a desktop's new host had its layer. That host died, and the drain ended at once. The operator switched off the last copies.

**Cause.** The drain waited while exactly one node had a layer, so none passed. A site that did not answer passed too, and so did a layer on a node of the drained site that did not answer.

**The fix.** The drain waits until two copies are known: at a desktop's own site, or for an image that another site lists, anywhere else. That includes an image which was removed at the drained site during its rollout. A silent site holds the drain up while this one has any layer of which two other copies are not known.

**Cost.** Such a drain does not end until the silent site answers or is declared lost.

**Tests.** `TestASiteIsNeededUntilTwoOtherCopiesAreKnown` and `TestASitesDrainNamesWhatOnlyThatSiteHas`, which used to assert that the drain ends.
