# A few desktops' hung calls blocked every desktop's cached reads

**Found by** the review of 044f7a6, on a mock disk.

**Cause.** A node has 32 places for reads, and a call that hangs keeps its place. Closing a file needed one of the 16 places for writes.

**Fix.** While those are taken, each replica and each layer may have one more read. A file that was only read is closed as a read.

**Cost.** Up to 256 more threads for each bound on reads, on a disk that hangs or is very slow.

**Test.** `TestACachedReadDoesNotWaitForOtherDesktopsHungCalls`.
