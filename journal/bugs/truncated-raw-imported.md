# A truncated raw disk was imported as if it were whole

**Found by** a trial of first use.

**How it showed.** A file with no partition table or known file system was imported with at most a warning, wherever it had been cut.

**Cause.** Only a size that the disk itself declares was checked.

**Fix.** Without `--format raw`, such a file is refused if it ends inside a sector. The sizes of LVM, F2FS, EROFS and SquashFS are checked too.

**What is left.** Unstructured data that is cut between two sectors is, byte for byte, a smaller whole disk. Only asking every such import for `--format raw` would stop it. That was rejected: the flag proves nothing of the length, and every script that imports a blank or random disk would fail. So it is a [limit](../assumptions.md), and the caller can give `--sha256`.

**Cost.** A file of an odd size needs `--format raw`.

**Test.** `TestADiskWithNoPartitionTableIsRefusedIfItIsCutShort`, `TestAFileThatEndsInsideASectorIsImportedOnlyAsRaw`, `TestAFileIsImportedOnlyIfItHasTheHashThatIsGiven`.

`TestADiskOfNoKnownFormatIsRefusedIfItIsCutBetweenSectors` asserts the right behaviour, and is expected to fail.
