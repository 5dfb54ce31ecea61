# A node kept the sender of its last move in memory

**Found by** a heap profile of resting desktops.

**How it showed.** A site that ran no desktop still held a sender's index on two of its nodes, of 2.5 MiB each for desktops of 512 MiB.

**Cause.** The ledger cut answered proposals off the front of its queue, and the array still referred to them. A heap dump gave the path: the proposal that opens an attempt, its departure, and the sender's callbacks. I had first suspected a stopped timer.

**Fix.** Answered proposals are cleared.

**Test.** `TestAnAnsweredProposalIsLetGo` in `internal/control/ledger`.
