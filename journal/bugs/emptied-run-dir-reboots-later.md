# A run_dir that was once emptied cost later desktops their memory

**Found by** a tester.

**How it showed.** An idle node's `run_dir` was emptied under its daemon. The node took desktops, and its next plain restart rebooted them all.

**Cause.** The witness was written once, so the next daemon took a new incarnation.

**Fix.** The daemon writes it again at once. A later daemon cannot find a guest whose folder has gone, and in the same incarnation would boot its desktop beside it. So a second file has the next daemon wait out a lease before it starts.
Those guests have stopped by then, and [end by themselves](emptied-run-dir-leaks-guests.md). Only their desktops reboot.

At first the witness was written only once the node was idle, which a busy node never is. To list the lost guests' process IDs and kill them would save the wait, but takes more code, and one guest may share its process with others.

**Cost.** One `stat` at each measuring of the free space, and 2.1 s at one restart.

**Test.** `TestNoDesktopRebootsWithItsDaemonAfterARunFolderWasEmptied` on real nodes, and `TestAfterARunFolderIsEmptiedOneDaemonWaitsOutALeaseAndKeepsItsIncarnation`.
