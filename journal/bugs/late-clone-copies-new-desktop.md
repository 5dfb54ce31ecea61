# A late clone copied a new desktop of the same name

**Found by** a tester of release 6.

**How it showed.** `snapshot clone desk setup ann-old` exited with 4. `desk` was erased and made again for bob, with a snapshot of the same name. The old call then gave bob's disk to ann.

**Cause.** The call named its source by two names, and its revision covered only the new desktop's name. A rollback had the same gap.

**Fix.** The commands look the snapshot up, and send its ID. A program's rollback or deletion by name is refused if a snapshot has been deleted and one taken since its revision.

**Cost.** One more call, which surveys the snapshots.

**Test.** `TestCommandsNameASnapshotByItsID` and `TestASnapshotsNameIsInDoubtOnceOneHasGoneAndOneHasCome`.
