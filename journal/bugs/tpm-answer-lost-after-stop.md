# A move's stop let out a TPM's answer that was not stored

**Found by** a tester of release 6.

**How it showed.** A TPM command waited for a stalled disk. A move stopped the guest briefly, and the guest then reported success. After its host's crash the new index was gone.

**Cause.** QEMU cannot be saved until the TPM has answered, so a stop answers without storing. The guest then ran on at once.

**Fix.** Such an answer holds the guest's output until it is stored, as [a variable does](confirmed-variable-lost.md). The guest's memory says whether one is owed, so that holds at the next host too.

**Cost.** A guest that comes from a supervisor of 9656ac03 cannot say, so its first output waits for one read of the area.

**Test.** `TestATPMsAnswerInAStopHoldsTheGuestsFramesUntilItIsStored`. `TestNobodyHearsOfAVariableBeforeItIsOnTheDisk` has the move.
