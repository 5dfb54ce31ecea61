# `node export` passed a half-filled replica off as whole

**Found by** a tester.

**How it showed.** A replica that was being filled at a power cut was saved with no warning, though most of it was the image's content.

**Cause.** Only the records' checksums were looked at.

**Fix.** A catch-up stores blocks without moving the position (D2). A store that ends in such blocks is not whole, and the command says to prefer another copy. It also prints the position. The manual had said to take the host's copy, which lags if that disk was slow.

Compaction lost the records that showed this. So a segment that begins during a catch-up now starts with a record that says so. A flag in the summary was rejected, since a node could then not go back to 044f7a6.

**Cost.** One more sync for each such segment. A replica whose last change was the repair of a rotten block gets the warning too.

**Test.** `TestAStoreThatWasCatchingUpIsNotSalvagedAsWhole` and `TestAStoreThatWasCompactedAsItCaughtUpIsNotSalvagedAsWhole`.
