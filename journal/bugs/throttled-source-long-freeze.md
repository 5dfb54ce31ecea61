# A source that kept standing still froze desktops for over 500 ms, and reported less

**Found by** the review of cf2d4c0.

**How it showed.** With a daemon that ran for 150 ms and stood still for 600 ms in turn, 7 of 19 moves had pauses of 615 to 1,247 ms. One was reported as 242 ms and had lasted 781.

**Cause.** Only the daemons can end a pause, and the source began one however lately it had stood still. The destination worked the freeze out from a time in RELEASE, and so missed any stop between the reading of that clock and the sending.

**Fix.** A daemon that has stood still for over 250 ms is neither host of a new attempt (M9). It waits a second after one stop, and twice the time between stops if they [follow closely](hiccup-holds-moves.md). The move says so.
The source waits before it opens an attempt, and a keeper before it takes a session, so the wait adds no step to a cutover.
RELEASE now says how long the desktop had been paused, at most, when READY first left. The destination adds its own time from then until it has resumed the desktop, so no stop at either end is missed.

**Cost.** A move waits for as long as one of its hosts keeps standing still. The reported freeze errs upwards by whatever READY lost on its way. A first stop that falls in a freeze cannot be helped: see [host-fails-in-freeze](host-fails-in-freeze.md).

**Test.** `TestAHostThatHasJustStoodStillBeginsNoPause` in the simulation, and `TestTheFreezeCountsAStopOfTheSourceAsItSendsRelease` in control/handoff.
