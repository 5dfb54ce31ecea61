# `desktop sleep` cut off the client of a served disk

**Found by** a tester of release 7.

**How it showed.** The order was accepted during `disk serve`, whose client then got an I/O error.

**Cause.** Only the watch for idleness asked whether the disk was open.

**Fix.** The host asks before it writes any save, and fails the doze with that reason.

**Cost.** The order is refused until the client has left.

**Test.** `TestADesktopWhoseDiskIsServedIsNotPutToSleep` on real nodes.
