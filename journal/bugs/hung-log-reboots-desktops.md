# A log that blocked stopped the daemon, and rebooted its desktops

**Found by** a tester of sick disks, at 044f7a6.

**How it showed.** The daemon's standard error was a file on a disk that hung. The line that said so blocked, the node lost its lease, and its desktops booted elsewhere without their memory.

**Cause.** Every line was written by the goroutine that logged it, under one lock. The control loop logs, and also renews the lease.

**Fix.** Lines wait in a queue for one writer, so a hung file and a full pipe are alike. Beyond 4,096 they are dropped, and a later line counts them. Guests' processes log to `run_dir`, which is in memory.

**Cost.** A daemon that is killed loses the lines that were still waiting, which is normally none.

**Test.** `TestAHungLogBlocksNobodyAndSaysWhatItDropped`, and `TestADaemonWhoseLogIsNotReadServesAllTheSame` for the command.
