# A sheet read "1 30m" as 130 minutes

**Found by** a reading of release 6.

**Cause.** A cell of `sleep after` lost all its spaces, so that "30 min" could be read.

**Fix.** Only the spaces beside a unit go, and such a cell is refused.

**Cost.** None.

**Test.** `TestAnEmptyCellOfSleepAfterIsNotNever`.
