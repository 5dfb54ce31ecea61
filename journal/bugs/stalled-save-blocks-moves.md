# One ill-timed pause left a guest that could never move

**Found by** the review of cf2d4c0.

**How it showed.** QEMU stood still for 5 s between answering `migrate` and connecting. Every later move was refused with "There's a migration process in progress".

**Cause.** The supervisor gave up on a timer, and the late connection then waited for a reader for ever.

**Fix.** A save ends only on QEMU's connection or on its word that it has failed. Each save has a new socket, so a connection that one leaves behind cannot be taken for the next one's.

**Cost.** None. A guest keeps its supervisor until it moves, so one of the last release still has the bug.

**Test.** `TestASaveThatFailsLeavesNothingForTheNext` in guest/qemu.
