# One hung disk blocked every import at its site

**Found by** a tester of the core, with a frozen file system.

**How it showed.** An import of 8 MiB had not ended after 100 s, though `status` named the node.

**Cause.** An import waited for every node that was up to copy the layer, with no limit. A node with a hung disk is up, and also took uploads itself.

**The fix.** Once a second node has the layer, the import waits 5 s for the other sound nodes, and not at all for slow ones. If only slow ones are left to make that copy, it fails after 30 s.
A node with a slow disk passes an upload on. One whose disk hangs in the middle ends the call, and passes its repeat on.

**Cost.** An import may return while its third copy is still being made.

**Tests.** `TestImportsUnderFaults` and `TestAnErrandThatHangsIsGivenUpAndCleanedUpAfter`.

**A first fix was not enough.** That test failed in 3 runs of 5, since the sound neighbour chose its source at random, and waited a minute for the hung one. It now asks the importing node first, as a keeper's peers ask the keeper.
