# A run_dir that was once emptied cost later desktops their memory

**Found by** a tester.

**How it showed.** An idle node's `run_dir` was emptied under its daemon. The node took desktops, and its next plain restart rebooted them all.

**Cause.** The witness was written once, so the next daemon took a new incarnation.

**Fix.** The daemon writes it again, as soon as it has no guest. Doing so at once was rejected: a later daemon cannot find a guest whose folder has gone, and in the same incarnation would boot its desktop beside it.

**Cost.** One `stat` at each measuring of the free space. A node that has had a guest ever since the emptying still reboots all its desktops at its next restart, as the manual says.

**Test.** `TestADesktopThatCameAfterARunFolderWasEmptiedOutlivesItsDaemon` on real nodes, and `TestAWitnessComesBackToAnEmptiedRunFolderOnlyOnceTheNodeIsIdle`.
