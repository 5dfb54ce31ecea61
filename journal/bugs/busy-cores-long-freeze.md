# A daemon that kept waiting for cores began pauses all the same

**Found by** the check of the promises, and the review of 044f7a6.

**How it showed.** On nodes with no CPU to spare, freezes passed 500 ms, and moves took up to a minute without saying why.

**Cause.** Rule M9 counted only single stops of over 250 ms. A cutover needs about ten wakeups in a row, so many short waits do as much harm.

**Fix.** The daemon notes how late a timer reaches its loop, 20 times a second. It is no host in a new attempt while ten times the mean of the last 2 s is over 250 ms, which is what a freeze has left after the deadline for READY. The move says that the node lacks CPU, and ends with that reason after about ten minutes.
The lateness is counted from when the timer was due. The gaps between a ticker's wakeups hide a wait that is always the same.

Raising the priority of both hosts and the peers for the whole pause was tried. Three of 18 pauses passed 500 ms with it, and six of 30 without, both with the hook below.

**Cost.** Running desktops can neither leave nor reach a node that stays so crowded. Under the race detector, moves arrived with two clusters on four cores, and were held up with five. Crowding that begins inside a pause is not foreseen, and neither is a peer's, unless it slows the seal.

**Test.** `TestAHostThatKeepsWaitingForACoreBeginsNoPause` and `TestAHostThatWaitsALittleForCoresMovesAllTheSame` in the simulation. `TestAPauseThatMeetsAFaultOnFullCoresEndsInTime` shows what is left, and is expected to fail. The rolling restart on crowded cores has not been shown to keep 500 ms.

## The tests' own hook

The daemons of lab/e2e report each message of a cutover to the test's process, and their loops wait for its answer. On crowded cores, the repeats of READY and RELEASE then come faster than they are answered.
In most dumps of a late loop in `TestRestartingEveryDaemonOnANewBinaryRebootsNoDesktop`, it was waiting for that hook. These are the first 40 s of four such tests at once on four cores, without the fix:

| | Pauses | Abandoned | Over 500 ms | Longest |
|---|---|---|---|---|
| With the hook | 28 | 22 | 3 | 963 ms |
| Without it | 8 | 0 | 0 | 256 ms |

Before those three pauses, the hosts' wakeups had been 10 to 25 ms late on average. So had those before five of the eight. A limit low enough to cover the hook would hold up moves that fit well.

Daemons now wait for the hook only as an attempt begins, and for a desktop on which a test has set a trap. Before that, `TestACrowdOfRequestsArrivesAndRebootsNobody` failed in CI, and on six cores had a freeze of 604 ms.
Its 480 clients run in the process that answers the hook.

[One queue for all of a daemon's work](../one-queue.md) did not change this: the waits are the whole daemon's.
