# After run_dir is emptied, the daemon's next restart reboots its desktops

This is open.

**Found by** a review of 044f7a6.

**How it shows.** `run_dir` is emptied under a running desktop. When the daemon later restarts, the desktop reboots and loses its memory.

**Cause.** A daemon finds guests by the sockets in their folders. It can only [wait out the lease](emptied-run-dir-reboots-later.md) of one that has lost its own.

**What a fix needs.** None has been tried. A guest must listen again when its folder has gone. `TestOnlyDesktopsFromBeforeARunFolderWasEmptiedRebootWithTheirDaemon` waits for the reboot, and must change with that.

**Test.** `TestTheNextDaemonFindsAGuestWhoseFolderWasRemoved`.
