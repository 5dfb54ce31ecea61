# After run_dir was emptied, the daemon's next restart rebooted its desktops

**Found by** a review of 044f7a6.

**How it showed.** `run_dir` was emptied under a running desktop. When the daemon later restarted, the desktop lost its memory.

**Cause.** A daemon finds guests by the sockets in their folders. It could only [wait out the lease](emptied-run-dir-reboots-later.md) of one that had lost its own.

**Fix.** A guest makes its folder and its socket again. It does so only under a lease, and ends unless that is then renewed. Without that last rule, one that came back just after the next daemon had looked kept its memory for good, which `TestAGuestThatNoDaemonCanFindEnds` shows.
QEMU cannot listen again for its screen, so its supervisor holds that socket's file open, and connects through the descriptor.
The holder of a guest's outward connections makes its folder again as soon as it has no daemon. The daemon puts back `generation`, `owner` and `debug` too. Without the first, its successor would have missed a snapshot of the machine.

**Cost.** Each guest wakes twice a second for one `lstat`, where it woke every ten seconds.

**Not covered.** A guest that 044f7a6 started, or that has no lease meanwhile, is still lost.

**Test.** `TestAProcessWithNoLeaseListensAgainOnceItsFolderHasGone`, `TestTheNextDaemonFindsAGuestWhoseFolderWasRemoved`, `TestNoDesktopRebootsWithItsDaemonAfterARunFolderWasEmptied` and `TestAPinnedSocketAnswersOnceItsFolderHasGone`.
`TestAGuestWithNoLeaseMakesItsFolderAgain` shows what is open.
