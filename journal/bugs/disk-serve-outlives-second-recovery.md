# `disk serve` outlived `desktop recover` after an earlier `site recover`

**Found by** a tester, in the fix of [disk-serve-outlives-site-recover](disk-serve-outlives-site-recover.md). No release has it.

**How it showed.** A desktop had once been through `site recover`. Its site was later lost, and it was recovered from a checkpoint. An open connection went on, and read the data from before an acknowledged write.

**Cause.** Each going back adds 2^20 to the revision. `desktop recover` set the revision to the new epoch, which could then be lower.

**Fix.** It sets the revision to 2^20 times the new epoch. Each recovery lifts the epoch by 2^20, so this leaves room for a million goings back between two. Carrying the revision in checkpoints would miss those after the last checkpoint.

**Cost.** A site that is still in protocol version 2 recovers by the old rule. So the bug remains for a desktop that goes back, or is recovered, at an upgraded site, and is then recovered at one that is not.

**Test.** `TestARecoveryEndsTheOpenDiskOfADesktopThatHasGoneBackBefore`.
