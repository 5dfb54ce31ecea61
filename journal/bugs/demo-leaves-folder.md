# Closing the demo's terminal left 404 MB behind

**Found by** a tester, with `demo --stay`.

**Cause.** SIGHUP ended the command at once. Its supervisors stopped the nodes, but nobody removed their data, and each run makes a new folder.

**Fix.** The demo and the lab take SIGHUP as they do Ctrl-C, unless it is ignored as under `nohup`. Each also removes the folders of earlier runs that were killed, which it knows by a cluster's state whose lock is free.

**Cost.** The logs of a run that was killed last only until the next run.

**Test.** "whose terminal is closed" in `TestDemo`, and `TestANewFolderTakesThePlaceOfThoseOfKilledClusters`.
