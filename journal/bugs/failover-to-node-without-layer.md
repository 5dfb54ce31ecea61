# A desktop was given to a node that had no room for its image

**Found by** a tester of the core.

**How it showed.** One node was too full for an image, though far above its floor. New desktops that were placed there, and those that failed over to it, stayed `starting` for good.

**Cause.** Placement knew of memory and of emulators, and nothing of layers. A boot that failed was tried again for ever.

**The fix.** A node tells the ledger which layers its disk has refused. It then counts as unable to run their desktops, like a node with no emulator: it is no host or heir, yields what it has been given, and is replaced by a spare.

**Cost.** A desktop that reaches such a node before it has tried the layer boots about a second later. A node that gets room back is passed over until its next try, within 30 s, or for a minute if it has no use for the layer.

**Tests.** `TestNodesThatCannotStoreALayerAreGivenNoDesktopOnIt`, and in the simulation `TestAFailoverPassesOverANodeThatCannotStoreTheLayers`.
