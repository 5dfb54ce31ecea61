# A client that dies in a paste blocks the console

This is open.

**Found by** a review of the manual's limits at 044f7a6.

**How it shows.** Other connections' input waits up to five minutes.

**Cause.** A paste [keeps its turn](console-pastes-interleave.md) until its session ends.

**Why it is open.** The desktop cannot tell a dead client from one in an outage. Resetting it sooner would cut the latter's paste, and join the next input to half a line. That was not tried.

**Test.** `TestAPasteWhoseClientHasDiedHoldsUpNoOtherForLong`.
