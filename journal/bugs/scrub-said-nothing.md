# A layer that had rotted could be repaired with no word in the log

**Found by** a first user, whose damaged block drew no word from a scrub and was whole later. `TestScrubbingRepairsRotThatNobodyReads` then failed in 9 of 20 runs under the race detector on a busy machine.

**Cause.** Only the scrub logged a repair. Whatever else needs a layer also checks and mends it, and sometimes came first. The file was then whole, and an operator never heard that the disk rots.

**The fix.** The repair itself reports the damage, whoever asked for it. That costs nothing.

**Test.** `TestARepairCountsAndIsToldOnlyOnceItIsSynced`.
