# An erasure made `node backup` fail

**Found by** a tester of the operator's tools.

**How it showed.** An imported desktop was erased during a backup, which ended with "EOF" and left no file.

**Cause.** An erasure empties the desktop's private layer, so that nothing which has it open can read it. The backup took open files never to shrink.

**Fix.** The backup takes back the entry of a file that has been emptied, and goes on. Beginning again instead would let a series of erasures keep it from ending. The other files that shrink are the logbook, which is read whole at the start, and a log's unsynced tail, which is not copied.

**Cost.** None.

**Test.** `TestABackupGoesOnWithoutALayerThatIsErased`.
