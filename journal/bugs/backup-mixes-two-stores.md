# A backup that was copied over a replica could mix two stores

**Found by** a tester, from reading.

**How it showed.** A replica was made anew after a backup, as when its desktop left the site and came back. The backup was then copied over the data folder, with nothing removed first. The store could open with segments of both, as a disk that the desktop never had.

**Cause.** Segments are known only by their numbers, and the widest ranges count, whichever store they came from.

**Fix.** A desktop's folder has an empty file for its store, with a random name. A folder that has two, and segments that cover others, is damaged, so it is set aside and copied from its peers. A backup that has replaced every segment is merely old.
A number in each segment would be exact, but the last release could not read it.

**Cost.** One empty file for each replica. A backup from before this release has none, and was [not noticed](old-backup-mixes-stores.md).

**Test.** `TestABackupThatIsCopiedOverAnotherStoreNeverMixesWithIt`.
