# A write's wait for room is not on record

This is open.

**Found by** a tester of the core.

**How it shows.** A site's disks are short for 15 s, and a write waits that long. Afterwards the desktop has neither a stall nor an event.

**Cause.** The write waits in `AwaitRoom`, before `Agent.Write` starts its clock. By the code, reads that wait are not timed either.

**What a fix needs.** None has been tried. `AwaitRoom` must record its wait, once for all the writes that shared it. Recording a stall abandons an open attempt, which must not keep the desktop from leaving a full disk.

**Test.** `TestAWriteThatWaitedForRoomIsOnRecord`.
