# Synced records that rot after a power cut are dropped as torn

**Found by** the review of cf2d4c0. The journal admitted it.

**How it showed.** The power fails after a sync and before its watermark has reached the disk, and that sync's records then rot. The log opens without them, and reports no damage.

**Cause.** The watermark reaches the disk with the next sync. Beyond it, a bad record is exactly what a torn write leaves.

**Status** open. Only a second sync before each acknowledgement could tell the two apart, which would double every write's wait.
It costs no write by itself. After a power cut the replica is unlisted, so it counts as an old disk, and the write's other copy is read. The ledger takes a census.

**Test.** `TestASyncedRecordThatRotsAfterAPowerCutIsNotTakenForTorn` in `internal/storage/record`, which is expected to fail.
