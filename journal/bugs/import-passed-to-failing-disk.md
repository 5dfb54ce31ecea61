# An import is passed to a node whose disk refuses writes

**Found by** a tester of the fixes.

**Status** open, with no test yet.

**How it shows.** An image's whole size does not fit the node that it reaches. The roomiest neighbour's folders are immutable, and each import fails with that error, though its data would have fitted.

**Cause.** [The fix for a full node](import-refused-by-one-full-node.md) goes by room alone.

**Tried.** Leaving out ailing nodes changed nothing, since the ledger did not have that one as ailing. What is left to try is to store the upload here if the neighbour refuses it before any data is sent.
