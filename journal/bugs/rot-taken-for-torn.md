# Synced records that rot after a power cut were dropped as torn

**Found by** the review of cf2d4c0. The journal admitted it.

**How it showed.** The power fails after a sync and before its watermark has reached the disk, and that sync's records then rot. The log opened without them, and reported no damage.

**Cause.** The watermark reaches the disk with the next sync, and any bad record beyond it was taken for a torn write.

**Fix.** `Log.Sync` syncs the records, raises the watermark, and syncs that. So all that was promised lies before a durable watermark, and anything bad after it is torn. That holds for desktops' writes and for the ledger.
Standbys, their memory, compaction and the records of a cutover promise no write, and sync once. So the freeze gains a sync only for writes that were in flight at the pause. A desktop's first record at a site covers all that was sent ahead.

**Cost.** `go test ./internal/storage/store -bench Synced`, on a shared virtual disk with ext4, in medians of three runs:

| | Before | After |
|---|---|---|
| 4 KiB | 0.87 ms | 1.49 ms |
| 1 MiB | 3.55 ms | 4.13 ms |

**Tried and rejected.**

- The first fix took a record for torn only if it was short or had a blank sector. Rot that left zeros or spoiled a length still passed for torn. And where unwritten sectors show old data, as on ext4 with `data=writeback`, a torn record passed for rot.
- One sync cannot do, since a sector that has rotted to what it held before is what a torn write leaves. Writing over a pattern would tell them apart, but that writes each byte twice, and a record's length would need a checksum, and so a format, of its own.
- Parity mends one sector and no more. Waiting for all three replicas in place of the second sync brings the slowest disk into each write.

**Test.** `TestASyncedRecordThatLosesASectorAfterAPowerCutIsNotTakenForTorn` and `TestATornRecordThatShowsOldDataIsNotTakenForRot`, in `internal/storage/record`.
