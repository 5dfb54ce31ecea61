# A snapshot from a planned reboot did not count as restored

**Found by** a tester of the core, at 848fb23e.

**How it showed.** With a/3 off, a/1 was snapshotted, and a/2 was shut down, snapshotted and booted. After a write both were put back. The desktop booted by itself without the write.

**Cause.** Logbooks were compared only in the incarnation that the ledger listed, and the ledger had gone back too. The snapshot had all of that incarnation.

**Fix.** A node tells its listeners where its logbook ended as its incarnation began. A disk has also gone back if it lacks an incarnation that followed the listed one.

**Tried.** Counting every such incarnation kept a newer disk from being put back after a restore. One that began from an earlier entry than the disk has does not count.

**Cost.** About 25 bytes in each message of the logbook. A newer disk that replaces a cold snapshot may need `site recover`.

**Test.** `TestASnapshotFromAPlannedRebootCountsAsRestored`.
