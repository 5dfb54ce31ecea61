# On a full disk, `snapshot delete` was refused and deleted all the same

**Found by** a tester of release 6.

**How it showed.** The command printed "no space left on device" and exited with 3. The snapshot was gone.

**Cause.** The host noted the deletion in memory before it wrote the index, and its next survey spread that note.

**Fix.** The note follows the write, which draws on the node's reserve, since deleting is the way out of a full disk. If there is still no room, nothing has changed. Any other failure may have come after the rename, so it is reported as unknown.

**Cost.** Each deletion on a full disk takes the size of one index from the ledger's reserve, until that is filled again.

**Test.** `TestADeletionThatIsRefusedDeletesNothing` in the simulation.
