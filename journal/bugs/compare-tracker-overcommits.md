# A node with the comparing tracker took 1.6 times its memory

**Found by** the review of cf2d4c0.

**How it showed.** A node with `memory` of 1,024 MiB used 1,652 once its desktops were copied ahead.

**Cause.** Placement counted each desktop once, and that tracker keeps a second copy. The default also ignored a cgroup's limit.

**Fix.** Such a node offers the ledger half of its `memory`. The default is 80% of the least of the machine's memory and the limits of the daemon's cgroups. It stayed at 90% at first, though the daemon takes up to 22% of its desktops' memory beside them.

**Cost.** Such a node takes half as many desktops. A desktop of 5 GiB no longer fits one with 8 GiB. Any node with the default takes a ninth less.

**Test.** `TestTheComparingTrackerHalvesWhatANodeOffers`, `TestTheLeastLimitOfTheCgroupsAboveCounts`.
