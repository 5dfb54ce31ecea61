# In an upgrade, an older node let a stand-in write over a disk

**Found by** the project's own records, and shown by a tester.

**How it showed.** A new client's `desktop create` with no guest, at a site of bd0bd81, got a stand-in that changed 5 MB of a bootable disk in 8 s. A site of 044f7a6 does the same to [a disk of raw data](standin-writes-over-unknown-disk.md).

**Cause.** The command left the choice of guest to the node, and so got that release's default.

**Fix.** When nothing is asked of the guest, `desktop create` and `bulk-create` inspect the image first, and send the profile that keeps a stand-in off its disk. A node of bd0bd81 cannot inspect, so the command is refused until a guest is named.

**Cost.** Two more calls for such a create. A node of 044f7a6 cannot say that a disk is blank, so there a blank one is left alone too. A program that calls an older node's API gets that node's choice.

**Test.** `TestACreateDoesNotRelyOnTheNodeToSpareAnUnknownDisk`.
