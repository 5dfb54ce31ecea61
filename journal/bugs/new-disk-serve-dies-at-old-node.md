# During an upgrade, the new `disk serve` ended at a move

**Found by** the tester of the fix for [served-disk-falls-asleep](served-disk-falls-asleep.md). No release had it.

**Cause.** That fix gave the request a field which says that the client has had the disk open. A node of 9656ac03 builds this one request anew to pass it on, and so dropped the field. The host then found that the signature did not match.

**Fix.** The field is gone. A client that dials again always sends a bookmark, which every release passes on, and the blank one if it has none.

**Test.** `TestAServedDiskFollowsItsDesktopThroughNodesOfTheLastRelease`.
