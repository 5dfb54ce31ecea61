# An import is passed to a node whose disk refuses writes

**Found by** a tester of the fixes.

**How it shows.** An image's whole size does not fit the node that it reaches. The roomiest neighbour's folders are immutable, and each import fails with that error, though its data would have fitted.

**Cause.** [The fix for a full node](import-refused-by-one-full-node.md) goes by room alone.

**Tried.** Leaving out ailing nodes changed nothing, since the ledger did not have that one as ailing.

**Fix.** The neighbour first gets the import's header alone, which makes it open the layer's file. If it cannot, the next is tried, and in the end the node stores the upload itself.

**Cost.** One more call on the LAN for an import that is passed on. A disk that fails after that still fails the import.

**Test.** `TestAnImportIsNotPassedToADiskThatRefusesIt`.
