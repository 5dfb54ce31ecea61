# Machines that joined under new names deleted their replicas

**Found by** the review of cf2d4c0.

**How it showed.** Three machines lost their keys and joined again. Their daemons started on the old volumes, and after `site recover` deleted every disk, which the ledger listed under the old names.

**Cause.** The daemon took any folder.

**Fix.** It refuses a folder that is marked as another's, and an unmarked one whose ledger does not have it. `node export` saves the disks.

**Cost.** The desktops must be imported again. Renaming a node in place would have to rewrite every record and the Raft group, and was not built.

**Test.** `TestADaemonRefusesFoldersThatAreNotItsOwn`.
