# A volume with no free inodes stopped the ledger

**Found by** a tester of nodes' file systems, at 044f7a6.

**How it showed.** There was no alarm. After a restart no daemon could rewrite its ledger, so no desktop could be erased to make room.

**Cause.** Free space was counted in blocks alone, and the reserve held only bytes.

**Fix.** The reserve holds eight inodes too. Each free inode counts for at most 1 MiB, so every rule for a full disk applies. Blocks are now counted in `f_frsize`, which is their size.

**Cost.** Eight empty files, and a look at each every second.

**Test.** `TestANewFileTakesAnInodeFromTheReserve` and `TestAFileSystemIsAsFullAsItsBlocksOrItsInodes`.
