# Synced records that rot after a power cut were dropped as torn

**Found by** the review of cf2d4c0. The journal admitted it.

**How it showed.** The power fails after a sync and before its watermark has reached the disk, and that sync's records then rot. The log opened without them, and reported no damage.

**Cause.** The watermark reaches the disk with the next sync, and any bad record beyond it was taken for a torn write.

**Fix.** Records are written over zeros or past the end of the file, so a torn one is short or has a blank sector. One that is bad in another way is now judged like one before the watermark: a bad head is damage, and a bad body is kept, so that its block is fetched from a peer.

**Cost.** A file system that shows old data in unwritten sectors after a crash, as ext4 can with `data=writeback`, may now have a torn record taken for rot.

**Status** open, for rot that turns a sector to zeros or spoils a record's length. A torn write leaves those very zeros, so only a second sync before each acknowledgement could tell them apart, which would double every write's wait.
Taking a length that is over the format's limit for damage was tried, and passes the log's and the store's tests. It was not kept. Old data in an unwritten sector, as with `data=writeback`, nearly always reads as such a length, so a power cut there could mark all three replicas as damaged.
It costs no write by itself. After a power cut the replica is unlisted, so it counts as an old disk, and the write's other copy is read. The ledger takes a census.

**Test.** `TestASyncedRecordThatRotsAfterAPowerCutIsNotTakenForTorn` in `internal/storage/record`, and `TestASyncedRecordThatLosesASectorAfterAPowerCutIsNotTakenForTorn` for what is open.
