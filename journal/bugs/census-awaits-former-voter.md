# A site waited for a node that no longer voted

**Found by** the review of cf2d4c0.

**How it showed.** After a voter had been replaced, a power cut left all three present voters waiting for the old one.

**Cause.** The snapshot that follows a change of the group stayed in memory until the next entry, and a census counted every voter of the file's snapshot.

**Fix.** A snapshot is written at once, and a census leaves out a voter whose removal is known to be committed.

**Cost.** One write of the file for each snapshot, a little sooner than before.

**Test.** `TestTheFileOfAnIdleLogForgetsAFormerVoter` and `TestAVoterIsAwaitedUntilItsRemovalIsKnownToBeCommitted`.
