# A backup of running nodes restored the bare image

**Found by** a review of 044f7a6.

**How it showed.** Each node's `data_dir` was copied with rsync while a desktop wrote, and the site was later restored. All three replicas were damaged, and `site recover` booted the bare image. A copy that lacked only its last segments opened as an older store, and one that lacked all as an empty one.

**Cause.** `Store.Tidy` replaces segments that the backup has listed and has yet to copy. The replicas compact in step, so all three copies had gaps. They were set aside, and the failover chose among the empty ones that took their places.

**Fix.**

- `node backup` opens all of a data folder's files before it copies any, and cuts each growing log at its last sync. It needs no daemon.
- A sealed segment's summary names the next as needed, and a store that has a tag must have a segment. So a store that lacks any is damaged. The format is unchanged. Segments that 044f7a6 sealed do not name their successors.
- A host that an operator's leave finds empty first takes what can be read of its damaged copies.

**Rejected.** Hard links need a second step to leave the volume, and a killed backup would pin their space for good. Keeping replaced segments for a while, for rsync's sake, costs all that is written meanwhile, and still fails a slower backup. Creating the next segment under its own name before the seal would leave an unsealed one in the middle after a crash, which is how a mixture of two stores shows.

**Cost.** A new segment takes one more sync of its folder, but appends wait for one sync fewer. A file-by-file copy during which a segment was sealed now needs `site recover`.

**Test.** `TestABackupOfAStoreInUseHasWhatWasWrittenBeforeIt` and its neighbours in `internal/storage/backup`, `TestACopyThatLacksAnyOfItsSegmentsIsDamaged`, `TestASalvageBootsFromWhatADamagedCopyHolds` in the simulation, and `TestASiteIsRestoredFromBackupsOfItsRunningNodes`.

A salvage also prefers, among empty replicas, the node that has a damaged copy. Without that, `TestADamagedLastCopyOutlastsASalvage` booted the bare image unless the copy was the host's.

## What is still open

A salvage reads only the host's damaged copies, so a block that is left only on another node is lost to the desktop. `TestASalvageTakesEachBlockFromAnyDamagedCopyThatHasIt` shows that. The other copies stay aside, as does another site's checkpoint, for `node export`.

No merge has been built. It needs a way to send a damaged copy's blocks between nodes, and the age of each block, which compaction drops. It would do little for rsync's copies, since replicas compact in step and so lack the same segments.
