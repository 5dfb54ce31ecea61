# `init` put the keys inside the data folder

**Found by** a trial of first use.

**How it showed.** The manual's first step links `/etc/driftdesk` into the encrypted volume, and its second lacked the `--data-dir` that this needs. Emptying the data folder then deleted the node's keys, and on a signer the cluster's. Only `doctor` warned.

**Fix.** `init` and `join` refuse before they make any key, and name the folder to give. The manual's commands have it.

**Not chosen.** Picking another data folder unasked would put disks where the operator's scripts do not look. A daemon still starts on such a folder, since nodes that were set up so must go on.

**Test.** `TestANodesKeysMayNotLieInsideItsDataFolder`.
