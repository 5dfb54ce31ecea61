# `roster expel` waited for nodes that were lost

**Found by** a tester of the operator's tools.

**How it showed.** After `site recover` had left one node of three, expelling the first dead one exited with 4 for ever. `operator revoke` has the same code.

**Cause.** A site had heard once most of its nodes in the roster had, and the roster does not know which are lost.

**Fix.** The signer asks a site that is slow to confirm for its status, which now marks lost nodes, and leaves those out of the count.

**Cost.** One more call to such a site.

**Test.** `TestAnExpulsionDoesNotWaitForLostNodes`.
