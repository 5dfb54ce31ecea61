# Emptying a data folder could delete the node's keys

**Found by** a reading of the manual.

**How it showed.** The steps for an encrypted volume put `/etc/driftdesk` inside the default data folder. Other pages, and two of the daemon's errors, tell an operator to empty that folder or move it aside. The node would then lose its keys, and a signer the cluster's.

**Cause.** The volume's root was both the data folder and the home of the keys.

**Fix.** The steps put the data in a folder beside the keys. For nodes that were set up before, `doctor` names keys that are inside `data_dir`, and the pages and errors say to spare them.

**Cost.** One more flag for `init` and `join`.

**Test.** `TestKeysInsideTheDataFolderAreFoundThroughALink`.
