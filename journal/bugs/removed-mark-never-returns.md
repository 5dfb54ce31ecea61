# A mark that was removed under an open replica never came back

**Found by** `TestNoDesktopRebootsWithItsDaemonAfterARunFolderWasEmptied`, in one of seven runs on a busy machine.

**Status** fixed. That test now looks for the mark itself.

**Cause.** A standby's replica was open when its node's `run_dir` was emptied, and went on setting its mark in the unlinked file. The desktop then moved there, and the daemon was killed with a write at a peer that it had not stored itself.
With no mark, the next daemon had to take that for a disk that had gone back, and the desktop rebooted. No write was lost.

**The fix.** A replica's check of its files, which also precedes each arrival, makes a missing mark again.
