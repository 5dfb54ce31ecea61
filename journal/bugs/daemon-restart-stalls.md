# A daemon's restart holds its desktops' disks and connections

**Open.**

**Found by** a review of the manual, which admitted it.

**How it shows.** Each upgrade makes writes wait until the next daemon has joined its site. After 2 s the desktops pause. None reboots.

**Cause.** The daemon serves the disks and renews the leases, and two cannot share a data folder.

**What might fix it.** A daemon that is told to stop could drain its node first, which takes minutes, or hand its stores and sockets to one that is already running. Neither has been tried.

**Test.** `TestAPlannedRestartOfADaemonHoldsNoWrite`, in the simulation, where a stop and a crash of a daemon are the same.
