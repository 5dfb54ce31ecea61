# A node's backup held the cluster's key

**Found by** a tester of the operator's tools.

**How it showed.** With `/etc/driftdesk` a link into the data folder, the tar file had every private key. The manual's restore also moved those keys to the backup's volume, and failed at a second use of that volume.

**Cause.** Folders were compared by the text of their paths. So was the check that the file is outside the data folder.

**Fix.** They are compared by device and inode. The folder around the keys is left out too, since it has the node's file and may have a client file. The restore spares `etc`, and makes a new folder each time.

**Cost.** A few more `stat` calls for each file.

**Test.** `TestABackupHasNoKeysHoweverTheirFolderIsNamed`.
