# One `image push` stopped every desktop's writes at a site

**Found by** a tester.

**How it showed.** A pushed layer took each node below half its floor. All writes waited, and `image rm` freed nothing for a day.

**Cause.** Nothing that wrote a layer looked at the free space.

**Fix.** A fetch that no desktop waits for starts only if the layer fits above the floor, counting the standbys that would give way. Any fetch or import stops at the floor, and its part is removed. One that a move or a boot waits for is held to the same test if it is over 8 MiB, and such a move is refused. At first it was tried regardless, and filled the disk to its floor at each retry. `status` names an image for which no node has room.

**Cost.** One look at the free space for each 8 MiB. A boot or a move that needs a layer fails rather than fill the disk. Layers that did fit are still collected only after a day.

**Test.** `TestAPorterWithoutRoomKeepsNoPartAndPassesItsTurnOn` in the depot, and `TestALargeLayerThatCannotFitIsNotBegun` in storage/image.
