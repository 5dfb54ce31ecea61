# A layer that had rotted could be repaired with no word in the log

**Found by** `TestScrubbingRepairsRotThatNobodyReads`, which failed in 9 of 20 runs under the race detector on a busy machine.

**Status** fixed.

**Cause.** Only the scrub logged a repair. Whatever else needs a layer also checks and mends it, and sometimes came first. The file was then whole, and an operator never heard that the disk rots.

**The fix.** The repair itself reports the damage, whoever asked for it.

**What hid it.** A run of CI failed in this lane, and its output ended in a list of 649 skipped tests, so the failure itself was cut off. This test is the likely one, but that is not known. CI now repeats what failed at its very end.
