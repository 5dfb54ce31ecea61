# A second daemon killed the first one's desktops

**Found by** the review of cf2d4c0.

**How it showed.** A trial node with the default `run_dir` adopted the running node's guests, found another witness, and killed them.

**Cause.** Only `data_dir` was locked.

**Fix.** `run_dir` is locked before anything in it changes. A lock does not cover the time between two daemons, so it also has an `owner`, and is refused to another node while it holds guests.

**Cost.** None.

**Test.** `TestADaemonRefusesFoldersThatAreNotItsOwn`.
