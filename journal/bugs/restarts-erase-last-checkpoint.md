# Restarting a standby's nodes in turn erased its last checkpoint

**Found by** the review of cf2d4c0.

**How it showed.** In a site with a spare node, each of a standby's three nodes was away for longer than `failover_after`, one at a time. `desktop recover` then had no checkpoint. No disk had failed.

**Cause.** A spare was listed as soon as it had the standby's blocks, and the node that it replaced then removed its folder. Only the desktop's host could make a checkpoint, and it was gone.

**Fix.** Rule R5: the keeper asks each node what it has before it lists a peer, and the peer copies the latest checkpoint from the others. The same refills a node with a new disk, which lost checkpoints in the same way. [The options](../whole-copies.md).

**Cost.** Five messages in protocol version 3. A copied checkpoint shares no files with its replica, unless they were equal, so it takes its full size until the next is made. A standby with no checkpoint keeps a silent replica, and stays degraded until it has one.

**Test.** `TestACheckpointOutlivesEveryNodeThatHeldIt` in the simulation.
