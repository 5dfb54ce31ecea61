# A move whose scans were too slow was refused late, for a wrong reason

**Found by** the review of cf2d4c0.

**How it showed.** With the comparing tracker and 5 GiB, the dry run said 25 ms, and the move tried for three minutes before it blamed convergence.

**Cause.** Neither the forecast nor the dry run saw the scan's time.

**Fix.** A move is refused, naming the scan and the tracker, once every scan for 20 s has been too slow for a pause. A dry run is refused after eight in a row. A shorter wait would refuse moves for a passing lack of CPU.

**Cost.** None.

**Test.** `TestAMoveWhoseScansStayTooSlowIsRefusedForThat`.
