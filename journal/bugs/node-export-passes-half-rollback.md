# `node export` saved a half rolled-back disk as a good one

**Found by** a tester of release 6.

**How it showed.** A site lost its power during a rollback. All three replicas exported with code 0, and each file was part snapshot and part old disk.

**Cause.** A rollback is ordinary writes, and only the ledger knew of it.

**Fix.** The folder's label has the rollback's epochs and its undo, and a replica takes none of its writes until that is on disk. The export compares its position with those epochs, exits with 1, and names the undo.

**Cost.** Each replica writes its label twice for a rollback. An export from before the first write is doubted too.

**Test.** `TestAReplicaIsLabelledWhileItsDiskMayBeHalfRolledBack`, `TestALabelKeepsARollbackForAReplicaThatLags` and `TestAnExportPassesOverHoles`.
