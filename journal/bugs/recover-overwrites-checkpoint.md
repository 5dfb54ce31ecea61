# An old disk booted, and overwrote a later checkpoint

**Found by** the review of cf2d4c0.

**How it showed.** `site recover` ran on a node that had been away. The desktop booted from its old disk, and was copied ahead over the only checkpoint of its later writes.

**Cause.** The plan did not look at checkpoints, and a recovery gave the older disk the higher epoch.

**Fix.** The plan lists each such checkpoint with its time. A desktop that goes on from an uncertain disk is marked (R7), and a standby's nodes set an earlier checkpoint aside before it can be replaced. Pinning it in place would have left the desktop without fresh checkpoints until an operator decided.

**Cost.** A checkpoint does not say which write it ends with, so those that are older than the disk are set aside too, and an operator removes them. A recovery with two of three disks sets nothing aside. A standby that is evicted before its site has heard of the mark is not kept.

**Test.** `TestAStandbySetsItsCheckpointAsideWhenItsDesktopHasGoneBack` in the simulation, and `TestADesktopIsMarkedOnlyIfItMayHaveGoneBack`.
