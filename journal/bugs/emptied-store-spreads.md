# A copy that vanished under its daemon emptied the other two

**Found by** the review of cf2d4c0.

**How it showed.** A replica's folder was removed, or its volume unmounted, while the daemon ran. The desktop then read its image in place of its own blocks, and all three copies ended up empty, with no alarm.

**Cause.** After a failed write the replica opened its store again. That made an empty store where it found none, and the replica went on in it at its old position.

**Fix.** Opening again never creates a store, and the store must have the position and every block that was durable. Otherwise it is damaged, and is unlisted and refilled.
An idle replica would never have noticed, so each node also checks that 16 replicas' open files a second are still the ones in their folders. A store does so before it adds a file.
A daemon whose whole folder is replaced starts again by itself, in a new incarnation, and a ledger whose file is replaced writes it again.
The new test showed that a damaged replica could not be removed once `desktops` itself was gone. That is mended too.

**Cost.** A few calls of `stat` for each segment that is checked. A host whose copy vanishes reboots the desktop on a peer.

**Test.** `TestACopyThatGoesUnderARunningDaemonIsNoticed` in `internal/lab/sim`.
