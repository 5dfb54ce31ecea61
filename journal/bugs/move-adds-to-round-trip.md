# A move added over 500 ms to a user's round trip on busy cores

**Status** not reproduced, and not explained.

**Found by** the review of cf2d4c0, in the journal: 4 of 19 runs of `TestRedisClientsRunThroughTwentyMoves` on two shared cores had one such move, with some 300 ms that the freeze did not account for.

**What was tried.** That test ran nine times on two cores each, with priority over other work on them. Its 180 moves added a median of 94 to 139 ms for each run, and at most 345 ms.
On a machine with six to ten times as much work as cores, the audit did see users wait 0.5 to 1.5 s longer than usual with no fault, on cf2d4c0 as on this release. But its own watcher was late by as much in those runs, so they show a starved machine and not a cause.

A move on cores that others take away can therefore still add over 500 ms. The promise asks for cores to spare. No test shows it every time, so it has none that is expected to fail.
