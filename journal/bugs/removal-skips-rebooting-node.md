# A removal that waited for a disk went ahead once its node rebooted

**Found by** a tester.

**How it showed.** `node remove` waited for a disk that only its node had set aside. When that node rebooted, the command locked it out and said nothing.

**Cause.** The fix of [drain-ignores-set-aside-disks](drain-ignores-set-aside-disks.md) waited only while the node was up, so that a dead one could be removed.

**Fix.** It waits whatever the node's health, and names `site declare-lost` as the way out.

**Cost.** Such a node, if it is dead, must be declared lost first.

**Test.** `TestWhatLeavesNamesTheDisksThatItHasSetAside`.
