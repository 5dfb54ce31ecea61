# Growing a disk voided its checkpoints

**Found by** the review of cf2d4c0.

**How it showed.** After a disk grew from 60 to 80 GiB and its site was lost, `desktop recover` failed on every node with "its hashes differ". The files were intact.

**Cause.** A root depends on the height of its tree. The checkpoint's root was compared with that of a tree of the new size.

**Fix.** `Tree.Extends` accepts the root of the same blocks at any lesser height, so older checkpoints need no size. The rollback aims at the root for the present size.

**Cost.** None.

**Test.** `TestACheckpointOutlivesTheGrowthOfItsDisk` in the simulation.
