# `node remove` spent the memory that a site keeps for a failover

**Found by** a tester.

**How it showed.** One of four well-filled nodes was removed. The other three were then full, with no alarm, and the next failure left desktops down.

**Cause.** A drain may use that memory until its node is back, and a removal was treated alike.

**Fix.** The ledger refuses the removal of a node that is up unless the rest could lose their largest. The same test is an alarm.

**Cost.** It compares sums, and counts places for each size of desktop. That is exact for one size, and [passed a tight mix of several](removal-check-too-loose.md).

**Test.** `TestARemovalLeavesTheMemoryForAFailover` in the ledger.
