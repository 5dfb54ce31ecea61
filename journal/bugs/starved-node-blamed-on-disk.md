# A node that lacked CPU was drained for a slow disk

**Found by** the review of cf2d4c0.

**How it showed.** A daemon that shared a core with 60 busy loops was said to have a slow disk, and was drained.

**Cause.** A probe's time includes each wait for a core, its own and those of the file system's journal. It passed its limit before the timers passed theirs.

**Fix.** A sync counts only if it took over eight times as long as the node's timers are late, by the last five ticks or the last twenty.
The thread's own wait for a core, which the kernel counts, would not do: a goroutine also waits for other threads.

**Cost.** On a node that is short of CPU, a disk must be slower to be noticed.

**Test.** `TestANodeThatWaitsForItsCoresIsNotBlamedForItsDisk` in `internal/control/health`.
