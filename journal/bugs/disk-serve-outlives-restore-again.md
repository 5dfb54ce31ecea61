# A `disk serve` that had only read went on over a restored disk

**Found by** a tester of release 7, on 9656ac03 too.

**How it showed.** After `node restore` of a whole site, one connection read a block as new and then as old, and its next write was taken.

**Cause.** The [first fix](disk-serve-outlives-restore.md) compared the date of a doubted boot with that of the client's first look. A later change took the dates out of desktops' revisions, so the check was never true again. Its test called the check itself, and went on passing. Only a client that had written had a bookmark.

**Fix.** Reads carry a bookmark too: the writer's last acknowledged record, which is at least the first of its term. The check by dates is deleted. Giving it its date back was the smaller change, but it would let a wrong clock refuse new clients or hide a restore, and it cannot see a restore in place.

**Cost.** About 30 bytes with each answer to an outside client's read. A host of 9656ac03 sends none with reads. A client goes on if the restored disk is exactly the one that it last saw.

**Tests.** `TestADiskThatHasOnlyBeenReadOutlivesAPowerCutAndEndsAtARestore` on real nodes. `TestARestoreEndsAnOpenDiskAndAPowerCutDoesNot` now judges by the bookmark.
