# A pause of the source's daemon holds a freeze for as long as it lasts

**Open. Found by** a tester of release 6.

**How it shows.** The source's daemon is paused for 1.5 s just as a freeze begins, and no copy runs for that long. At another time the same pause stops nothing, since the lease lasts 2 s. No data is lost.

**Cause.** Only the daemon ends a pause. The guest's process has no deadline of its own.

**Tried.** Nothing yet. The pause could carry a deadline in the control page, which the daemon withdraws before it releases. That mends a fault before the release, and [not a later one](host-fails-in-freeze.md).

**Test.** `TestAFreezeEndsInTimeThoughTheSourcesDaemonIsPaused`.
