# A write's wait for room is not on record

**Found by** a tester of the core.

**How it shows.** A site's disks are short for 15 s, and a write waits that long. Afterwards the desktop has neither a stall nor an event.

**Cause.** The write waits in `AwaitRoom`, before `Agent.Write` starts its clock. By the code, reads that wait are not timed either.

**Fix.** `AwaitRoom` records its wait as that ends, less what another write has recorded. A wait that a pause ends abandons no attempt, so the desktop can still leave. Reads never wait for room, and their other waits are still not timed.

**Cost.** One entry in the ledger for each wait.

**Test.** `TestAWriteThatWaitedForRoomIsOnRecord`.
