# A killed `node restore` left disks that no erasure reached

**Found by** a tester of release 6.

**How it showed.** The node was started on its empty folder and caught up. `desktop.erased` was reported while the disk was still in `data_dir/restoring`.

**Cause.** Only the next restore removed that folder.

**Fix.** It is a kind of [the inventory](../inventory.md). A daemon removes it in the background as it starts, and confirms no erasure while it is there.

**Cost.** None. The backup can be unpacked again.

**Test.** `TestEveryEntryOfADataFolderHasAKindAndAnErasureReachesEach` on real nodes.
