# A disk that had been swapped for an empty one did not count as restored

**Found by** a tester of the operator's tools, at 77613513.

**How it showed.** With a/3 off, a/1 started on an empty folder. After `site recover` the desktop booted, and a write was acknowledged. Then a/1's own folder and a snapshot of a/2 were put back. The desktop booted without the write and with no alarm, though another site had heard from both nodes since.

**Cause.** A boot on an empty disk, or on an older copy, never counted against the real disk (D11), even if it had caught up and acknowledged writes. The ledger that listed it had gone back too.

**Fix.** A node tells its listeners which of its incarnations it has replaced among the replicas of residents, and the ledger's position at the last of those changes. A disk has gone back if its listed incarnation was replaced by one that it lacks, at a position that the ledger lacks.

**Rejected.** Counting every boot on an empty disk [holds desktops whose volumes were only late](empty-data-folders-wipe-site.md). So does counting every one that took writes, in a larger site where other desktops go on: `TestLateVolumesWhoseSubstitutesServedOtherDesktopsNeedNoOperator` shows that.

**Cost.** About 45 bytes in each message of the logbook, after a reboot. If a restored site has booted a desktop, and two of the newer disks are then put back with their ledger, it waits for `site recover`, since the writes in between are lost.

**A daemon that crashed** in the second between being listed and its next entry forgot whom it had replaced, since the ledger no longer said. A reading of release 6 suspected that, and a script then lost a write on every seed. The logbook's file now keeps those incarnations until an entry has them, which costs some 30 bytes for each desktop meanwhile.

**Test.** `TestADiskWhoseSubstituteTookWritesCountsAsRestored`, with an empty disk, an older copy, and such a crash.
