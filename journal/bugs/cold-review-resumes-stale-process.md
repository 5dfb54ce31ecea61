# A node that is no voter resumes a stale desktop during a review

**Found by** a tester of the fixes.

**Status** open, with no test yet.

**How it shows.** In a site of four, the host is cut off and the three voters are backed up. The desktop fails over and moves to another site. The voters are restored while that site is out of reach, and the host returns 5 s later. Its old process runs until the other site answers. No write was seen to be acknowledged there.

**Cause.** The voters have not met that node, so `Join` takes the start for a cold one, and `Stilled` holds only after a partial one.

**A fix to try.** Hold still every process from before the review.
