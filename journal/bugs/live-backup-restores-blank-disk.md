# A backup of running nodes restores the bare image

This is open.

**Found by** a review of 044f7a6.

**How it shows.** Each node's `data_dir` is copied with rsync while a desktop writes, and the site is later restored. All three replicas are damaged, and are set aside. `site recover` warns that all writes may be lost, and boots the bare image. `node export` saves only a mixture of moments.

**Cause.** `Store.Tidy` replaces segments that the backup has listed and has yet to copy. The replicas compact in step, so all three copies have gaps. A copy that lacks only its last segments has no gap, and opens as an older store.

**What a fix needs.** None has been tried. A backup must see one moment of each store. A command could make one with hard links, as checkpoints do. `site recover` could also start from what the damaged copies hold.

**Test.** `TestABackupOfAStoreInUseHasWhatWasWrittenBeforeIt`, on one store.
