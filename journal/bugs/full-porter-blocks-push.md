# One node without room kept a pushed image from its whole site

**Found by** a tester.

**How it showed.** A site's first node had too little disk for a layer. The other two never got it.

**Cause.** The porter was the first node that was up, whatever its state.

**Fix.** Ailing and drained nodes come last. A node asks those before it which layers they lack the room for, and fetches those itself.

**Cost.** One more kind of stream between a site's nodes, used only while a node lacks a layer.

**Test.** `TestAPorterWithoutRoomKeepsNoPartAndPassesItsTurnOn` in the depot.
