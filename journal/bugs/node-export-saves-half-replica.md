# `node export` passed a half-filled replica off as whole

**Found by** a tester.

**How it showed.** A replica that was being filled at a power cut was saved with no warning, though most of it was the image's content.

**Cause.** Only the records' checksums were looked at.

**Fix.** A catch-up stores blocks without moving the position (D2). A store that ends in such blocks is not whole, and the command says to prefer another copy. It also prints the position. The manual had said to take the host's copy, which lags if that disk was slow.

**Cost.** A replica whose last change was the repair of a rotten block gets the warning too. If compaction had rewritten all of a catch-up's blocks and none came after, only a replica that began empty does.

**Test.** `TestAStoreThatWasCatchingUpIsNotSalvagedAsWhole`. `TestAStoreThatWasCompactedAsItCaughtUpIsNotSalvagedAsWhole` shows the case that is still open. It needs a flag in a segment's summary, and so a new format of the store.
