# A deleted snapshot came back after a cut, if its desktop had moved

**Found by** a tester of release 6.

**How it showed.** The snapshot's second site was cut off during the deletion. The desktop moved to a third, and the first gave up its standby. After the cut the snapshot could be read again.

**Cause.** A deletion was told only to nodes that had something to drop, and was forgotten with their albums.

**Fix.** [Every node that has a replica keeps every deletion](../snapshot-deletions.md). An album that has lost its replica stays until two such nodes do. A node's removal and a site's drain wait for that.

**Cost.** Two small messages to each node that had no copy, for each deletion.

**Test.** `TestADeletionOutlivesTheAlbumsThatFirstHeardOfIt` in the simulation.
