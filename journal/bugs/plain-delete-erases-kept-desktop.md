# A plain delete erased a desktop that was to be kept

**Found by** a tester of the operator's tools.

**How it showed.** With `keep_deleted = "0s"`, `desktop delete alice --keep 30d` and then `desktop delete alice` erased the disk.

**Cause.** `DeleteDesktop` erased whenever the time was zero, also if that was only the node's default.

**Fix.** A default never changes a deletion that exists. The command carries the epoch that was looked at, and each deletion takes a new one, so two that race cannot get round that.

**Cost.** None.

**Test.** `TestAPlainDeleteLeavesAKeptDesktopAsItIs`.
