# A layer whose sync failed counted as a good copy

**Found by** a tester of the core, with a thin pool that was briefly full. The manual already admitted the second half: that scrubbing read through the page cache.

**How it showed.** Two nodes failed to write an imported disk. The repeated import exited with 0, and `image verify` said "3 good". After a reboot both copies were bad, so the disk was lost with the third node.

**Cause.** After a failed sync, Linux marks the pages clean and goes on showing them. A fetch blamed the error on its source, kept the part, read it back from the cache, found nothing wrong, and synced with success.

**The fix.**

- Every check of a whole layer reads with `O_DIRECT`, its index too: the survey before a fetch, the check after one, the check at a daemon's start, the scrub and `image verify`. That also covers repairs in place and files that an earlier daemon left. [A shared folder](shared-layers-read-by-every-node.md) is read so only by the last two.
- An error of the node's own disk ends the fetch, and drops the part.
- A copy that was changed in place, or whose folder could not be synced, counts as corrupt until a sync succeeds.
- A reader that meets damage drops the file from the cache. Otherwise damage in the cache alone would pass every check and never be mended.

**The other syncs and renames.** `record.Log`, and so the ledger, replicas, checkpoints and standbys, refuses writes after a failure and writes its tail again when it is opened. `vfs.WriteFile`, imports and exports drop their drafts. A new client file's folder was not synced, and now is.

**Cost.** Those checks always read the disk, and no longer warm the cache. Desktops' reads and boots still use the cache.

**Tests.** `TestAFetchWhoseSyncFailsLeavesNoCopyThatCounts`, `TestARepairCountsAndIsToldOnlyOnceItIsSynced`, and on a loop device `TestThePageCacheDoesNotVouchForALayer`.

**Not chosen.** Dropping the part is not enough, since a daemon may die first, and a file that is repaired in place cannot be dropped. `POSIX_FADV_DONTNEED` before a check leaves mapped pages, and the index is mapped.
