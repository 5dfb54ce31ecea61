# Ownership passed with memory that the tracker had missed

**Found by** a review of 044f7a6, from what guarantees.md admitted. No trigger is known in today's guests: the test writes to the memory from outside.

**How it showed.** The desktop arrived with an old page, ran and wrote its disk for seconds, and was then rebooted.

**Cause.** The source hashed again only what its tracker reported, so both checksums agreed on the old page.

**Fix.** The source [reads all of the memory](../checking-memory.md) before the pause, and again in it where that fits, and sends what differs. That also finds a page which has become a hole.

**Cost.** 20 to 50 ms of freeze for 256 MiB, and at most 100 ms for more. A larger desktop's move waits for one check, about a core-second for 8 GiB, while its destination loads. Each hashed page is also copied and fingerprinted. 2 MiB of RAM for each GiB that has been scanned.

**What is left.** If the pause has no room, a write that is missed after the last check is still found only by the full hash. The move is [unverified](wrong-memory-for-good.md) until then.

**Test.** `TestAWriteThatTheTrackerMissedArrives` on real nodes, which failed before. `TestAScanAfterACheckIsExactWhateverTheTrackerMissed` and `TestWhichPausesCheckAllOfTheMemory`.
