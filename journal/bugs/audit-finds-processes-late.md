# The audit found desktops' processes late, and so saw stops that never were

**Found by** repeating the audit, after it had failed once in CI with no word of the rule. It failed 6 of its first 17 runs at 77613513, three or four of which shared 19 cores.

**How it showed.** In three runs, desktops "stopped" for 0.6 to 1.2 s in which they answered their users, all within two seconds of each other. In another, a desktop booted and moved on within 300 ms, and the audit never saw that process. It took the next one for the heir of a memory that a fault had ended.

**Cause.** One goroutine read the command line of each new process of the machine in turn. The records show processes that were found 0.7 s after they had begun to run, while the control pages were still read every 2 ms.
Such a read waits for the process's memory map, so any one process can hold up all others. That is inferred: I did not catch the read that waited. Looks were also late whenever the cores were full.

**Fix.** Each new process gets a goroutine. No rule, limit or workload has changed. The audit's error now names its first violation, so that CI's last lines show it.

**Cost.** None.

**Test.** `TestAProcessThatCannotBeReadHidesNoOther`.
