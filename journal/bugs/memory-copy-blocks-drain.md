# A cache on the hung disk blocked the drain

**Found by** a tester of the core.

**How it showed.** A host's disk hung after its daemon had restarted. The drain's move sent nothing, and the desktop rebooted.

**Cause.** A move first opened the stored copy of the desktop's memory, which writes to the disk. Storing and reading its pages could block likewise, and an error in opening it failed the move.

**The fix.** Every use of that copy by a sender goes through `source.shadow`. It leaves a call behind once the node's disk hangs or ails, and counts as empty until that call ends. A copy that cannot be opened is done without.
A fixed deadline was rejected: on a busy node it would drop pages that later moves need for their diffs.

**Cost.** One more copy in memory of each page that is remembered or looked up, and a goroutine for each batch, also in a freeze. A move off an ailing disk may send whole pages in place of diffs.

**Tests.** `TestTheShadowIsWaitedForOnlyWhileItsDiskIsWell`.
