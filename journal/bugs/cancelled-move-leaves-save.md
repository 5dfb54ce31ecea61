# A sleeper's cancelled move leaves its saved memory at the destination

**Found by** [the check of sleep](../promise-check-of-sleep.md), which counts the files on every node after each round of faults.

**How it showed.** A minute after a move asleep had been cancelled, two nodes of the destination still had the save, though the desktop had woken and slept again since.

**Cause.** The destination stores the save before the attempt, and is not told that the move has ended. `followBed` gives the copies up only once its record's epoch changes, or the standby loses its memory.

**What it costs.** Twice the memory in use, on disks of the destination, until the standby is next refreshed or goes. `standby_quota` does not count it. The copies cannot run, since no ledger names them as a save. An erasure removes them, and so does the first refresh after a waking.

**Options.** The holders could give the copies up once no attempt has come for some minutes. But a repeated move reuses them, and could lose them just before its attempt, so the receiver would have to hold them. Giving them up as each session ends has no such race, but writes both again after every broken connection.

**Test.** `TestASleepersCancelledMoveLeavesNoSaveAtItsDestination` is expected to fail.
