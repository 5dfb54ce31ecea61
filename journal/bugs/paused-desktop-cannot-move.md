# A desktop that waited for its site lease could not be drained

**Found by** a tester of the core, at 848fb23e.

**How it showed.** With the other site off, `node drain` moved nothing. Each second an attempt was abandoned, and listed the same stop again with a false cause.

**Cause.** The source took the wait for a lapse of its node's lease that had just ended, and a new stall abandons an attempt.

**Fix.** The paused process moves, and the ledger joins each host's part of the wait into one stall. A process stops 500 ms before its disk does, so that it is not left waiting for a request.

**Cost.** A site that is cut off pauses its desktops 500 ms sooner.

**What is left.** QEMU is stopped by a signal, and cannot save its devices without running. Its move now waits with that reason, and takes no epoch. So does that of a desktop whose disk request is held. Saving the devices before the lease ends would fix it, and has not been tried.

**Test.** `TestADesktopThatWaitsForItsSiteLeaseMovesInsideTheSite`. `TestAGuestThatWaitsForALeaseCanBeSavedForAMove` shows what is left, and is expected to fail.
