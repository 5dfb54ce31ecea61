# The audit took a standby for a second owner, and a late look for a freeze

**Found by** a tester.

**How it showed.** On a starved machine it reported two owners for 65 to 240 ms, and stops of about a second in which the desktop had answered requests.

**Cause.** A process counted as working if it used the processor while its memory changed. A standby does both, since its daemon wakes it and fills it. In one record 436 of 907 new hosts "worked" before they were allowed to run, and late looks stretched that past the limit.
And the work of a new process counted only from the first look at it, so the time since the look before was a gap.

**Fix.** A process works only once its own page tables have some of its memory, which a daemon's writes do not give it. After that change none of 868 new hosts worked early, at loads of up to 200 on 32 cores. The first look at a process covers the time since the look before, as every other does.
The first attempt left out the times at which looks were over 75 ms apart. That blinded both rules, and a fourth report still came. The second took a guest's timer of one second for the cause, which one wake-up a second cannot be.

**Cost.** None. No time is left out, and the limits are those of cf2d4c0.

**Test.** `TestAStandbyWorksOnlyOnceItWritesItsMemoryItself` and `TestWorkAtTheFirstLookAtAProcessCountsFromTheLookBefore` in `tools/audit/watch`.
