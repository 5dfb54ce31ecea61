# A deleted snapshot came back with a node that was off for 128 deletions

**Found by** a tester of release 6.

**How it showed.** A job took and deleted a snapshot every hour. A node that returned after six days brought one back.

**Cause.** An album kept only its last 128 deletions.

**Fix.** It [keeps them all](../snapshot-deletions.md). A survey is told the latest 128, and asks again about any snapshot that only some nodes have shown.

**Cost.** Nine bytes of the index for each deletion, which is 79 kB after a year of hourly ones. A user can take no more snapshots after 65,536.

**Test.** `TestABackupBringsNoSnapshotBackHoweverManyWereDeletedSince` in the simulation.
