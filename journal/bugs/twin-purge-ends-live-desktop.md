# Deleting a stale twin destroyed the real desktop in its next move

**Found by** the review of cf2d4c0.

**How it showed.** After `site recover` at a cut-off site, the operator deleted the twins that it ran. Up to 8 of 32 real desktops then vanished as they moved.

**Cause.** The twin's site repeats its purge until it is heeded. The source of an open attempt took any deletion in a higher epoch for the verdict MOVED, and a forced ledger's epochs are higher by 2^20.

**Fix.** A purge is a verdict only once the real one is overdue, if it did not come while the desktop was certainly still here, and if its epoch shows no forced ledger. A purge that came while the desktop was here does not take the standby that it leaves, either. The first two tests alone still lost a desktop when the purge first came after RELEASE, with the destination cut off.

**Cost.** A source waits 2 s longer to give up a desktop that was moved and deleted while its verdict was lost.

**Test.** `TestAStaleTwinsDeletionIsNoVerdict` in the simulation.
