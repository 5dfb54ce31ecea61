# Two drained sites each counted on the other's copies of a snapshot

**Found by** a tester of release 7.

**How it showed.** A named snapshot was at two sites, and its desktop had moved to a third. Both drains ended at once with no caution, and the snapshot went with the two sites.

**Cause.** A drain counted the holdings of every other node, also at drained sites.

**Fix.** `ListHoldings` says that its site is drained, and a drain leaves that site's copies out. So does the curator, which until then counted them until that site's desktops had left, and so would have copied nothing for a drain that waited.

**Cost.** A drain waits for copies that it would not have needed if the other drain is later taken back.

**Test.** `TestASitesDrainWaitsForWhatOthersLackAndNamesWhatTheyMay`.
