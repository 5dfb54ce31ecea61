# A move's reported freeze can be too long by a stall of its new host

**Found by** the audit, in one of three runs of CI.

**Status** fixed. `TestAStallOfTheNewHostCountsOnceInTheFreeze` covers the first window. The second has no test.

**How it showed.** A move reported a freeze of 363 ms, and its desktop had stopped for 206 to 212. The new host's daemon was being stopped for 150 ms at a time. The audit allows a report 150 ms too much, and this was 150.8.

**Cause,** from reading only. The new host dates the pause from when it decided to send READY, less what the source says had passed when READY came. A stall between that reading of the clock and the sending counts twice.
One between the resume and the next reading of the clock counts too. Both windows are short, and that code is the same in 044f7a6.

**The fix.** Any message from the new host bounds the time of the pause, so RELEASE now dates the pause from PREPARED as well as from READY, and the tighter bound counts. One stall slackens only one.
That also takes a lost first READY out of the figure. The clock is now read just before the resume, and not after the rest of the node's bookkeeping, during which the woken guest may have taken the core.

**Turned down.** RELEASE also says how long the pause has lasted, but it can wait at a stalled host, so going by it would understate the freeze.
The kernel's times of sending and receipt would settle it, but would have to pass through the transport, relays and the simulation. The audit's limit is as it was.

## Two stops of the source

**Found by** the audit again, in a whole run of CI on a crowded machine. A move reported 399 ms, and its desktop had stopped for 232 to 245. The source's daemon was being stopped for 150 ms at a time.

**Cause.** Each bound is slack by the time for which its message waited at the source. A daemon that is stopped three quarters of the time is often stopped as PREPARED comes and again as READY comes, and then both are slack by a whole stop.
The audit's limit and its stops are both 150 ms, so it fails only when both messages come just as a stop begins. The simulation shows the same excess in every seed.

**The fix.** The new host repeats PREPARED every 50 ms until the last delta has come, with its age. The repeats queue up at a stopped source, and the last of them dates the pause to within 50 ms. That costs one small datagram for each 50 ms of that wait, which is at most 2 s. A new host that runs 7abad894 sends none, and the figure is then as before.

**Turned down.** Giving READY's repeats their age. The source releases on the first that it reads, so the tighter bound would race the resume. Loosening the audit would have left the figure wrong.

**Test.** `TestTwoStopsOfTheSourceCountOnceInTheReportedFreeze`, which passes 100 seeds, and fails all of them without the fix.
