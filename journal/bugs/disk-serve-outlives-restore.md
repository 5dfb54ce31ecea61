# An open `disk serve` went on over a disk that a restore had put back

**Found by** a tester of the operator's tools.

**How it showed.** A whole site was restored from a cold backup. The same `disk serve` reconnected, read the old data, and took more writes.

**Cause.** Open disks were ended only once another site had shown a later epoch. A boot under `disk.doubted` did not end them.

**Fix.** A client that reconnects is refused if such a boot is later than its first look at the desktop.
Raising the desktop's revision at that boot was tried first. A stale twin then contested the real desktop, and `TestTwinsFindOutFromTheirMovesWhichIsStale` failed.

**Cost.** Two nodes' dates decide, so one that is wrong by more than the restore took can hide it, or refuse new clients for as long.

**Test.** `TestARestoreEndsAnOpenDiskAndAPowerCutDoesNot`.

## A restore in place

No node can tell disks that were all put back in place from a power cut, so the client went on.
Ending it at every power cut would break the promise that requests wait through faults.

**Fix.** The client is the witness. With its answers the host sends a bookmark: the branch and position of the client's latest acknowledged write.
The client shows it when it reconnects, and is refused if the disk's lineage has left that branch before that position. No clock is involved.

**Cost.** About 30 bytes with each answer to an outside client's write, and two stores to memory for any write. A client or a relaying node of 044f7a6 carries no bookmark.
A client that had only read had none, until [the bug came back](disk-serve-outlives-restore-again.md).

**Test.** `TestABookmarkShowsARestoreInPlaceAndOutlivesOtherFaults` in the simulation, and `TestAnOpenDiskOutlivesAPowerCutAndEndsAtARestoreInPlace` on real nodes.
