# Restarting daemons in turn froze a moving desktop for 2 s

**Found by** the review of cf2d4c0, when `TestRestartingEveryDaemonOnANewBinaryRebootsNoDesktop` failed in CI.

**How it showed.** On a crowded machine 24 of 320 runs had a freeze over 500 ms, most under 0.9 s and one of 2.06 s.

**Cause.** There were three, found by reading and then staged in the simulation.
A daemon that was told to stop did so at once, also as a host in the middle of a freeze.
Its successor cannot go on with the attempt, yet nobody polled the replicas until the attempt was 2 s old. That was the long freeze.
And READY went out without a peer that had just stopped. If a crowded host then took over 50 ms to ask for OPEN, the other peer said NO, and the source waited for the NO of the one that was away.

**Fix.** A daemon that is told to stop opens, accepts and seals nothing new, and waits for the attempts that count on it (M9).
A host's new daemon asks for the verdict at once, which also covers a daemon that was killed or is of the last release. So does a replica that still hears RELEASE after 500 ms of pause.
READY waits for both peers (see [two-replica-freeze](two-replica-freeze.md)).
A restarted *peer* must not hurry the poll: that makes a healthy host say NO in a cutover that would have ended in time.

**Cost.** Stopping a daemon can take 2 s longer, and usually under half a second.

**Test.** `TestADaemonThatIsToldToStopLeavesNoDesktopPaused` and `TestAHostWhoseDaemonIsKilledInTheFreezeSettlesItOnceItIsBack` in the simulation, and `TestADaemonThatIsStoppedInAFreezeEndsItFirst` on real nodes. The test that first showed it is unchanged.
That test has not been repeated on a quiet machine. With 7 to 18 times as much work as cores, 8 of 36 runs had a freeze of 504 to 715 ms, and none of 2 s. In the logs that were kept, daemons stood still for hundreds of milliseconds for lack of processor time. Four of those six freezes were seconds from any restart, and two came just after one.
[Much of that is the wait for the test's own process](busy-cores-long-freeze.md#the-tests-own-hook).
