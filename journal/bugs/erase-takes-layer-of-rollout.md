# An erasure deleted the last copy of a layer that another site awaited

**Found by** the review of cf2d4c0.

**How it showed.** One file was imported as a desktop and as an image. The image was pushed and removed at its first site, and the desktop was erased. The other site listed an image that no node had.

**Cause.** An erasure asked only its own site's ledger, where collection asks every site.

**Fix.** It asks them too, and waits while one needs the layer and lacks it, or is silent. Leaving the layer to collection would have reported an erasure as done a day early.

**Cost.** The erasure of an imported desktop waits for every site to answer. `desktop deleted` lists it meanwhile.

**Test.** `TestAnErasureLeavesItsLayerToARolloutThatNeedsIt` on real nodes.
