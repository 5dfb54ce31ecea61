# A test of a stale QEMU waited for a zombie to stop

**Found by** timing each package for CI's queue. `TestAStaleQEMUThatWakesBeforeTheRestOfItsNodeStops` sat for five minutes, and would then have failed.

**Cause.** The test stops the supervisor, QEMU and the backstop, and waits until every process of their group shows as stopped. The backstop has only just started. Go's first `os.FindProcess` forks a child to see whether pidfds work, and the stop can fall before that child is reaped. A zombie never shows as stopped, and nor does a parent that waits for a stopped `vfork`.

The review had listed this test because its bug needs a race to show. That race is sound, and the fault was in the set-up.

**Fix.** It waits until none of the group runs or sleeps. Its signals, times and assertion are the same. The product was right.

**Test.** Five at a time on six cores, it hung in 5 of 100 runs before, and in none of 100 after.
