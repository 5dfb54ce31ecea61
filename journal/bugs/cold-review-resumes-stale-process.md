# A node that is no voter resumes a stale desktop during a review

**Found by** a tester of the fixes.

**How it shows.** In a site of four, the host is cut off and the three voters are backed up. The desktop fails over and moves to another site. The voters are restored while that site is out of reach, and the host returns 5 s later. Its old process runs until the other site answers. No write was seen to be acknowledged there.

**Cause.** The voters have not met that node, so `Join` takes the start for a cold one, and `Stilled` holds only after a partial one.

**Fix.** The review notes the epoch that each desktop had started. A process of that epoch stands still until the desktop could boot. In the simulation the stale process did have writes acknowledged.

**Cost.** A desktop on such a node waits for the other sites after a power cut of the voters, as it already did if they had met its node. It keeps its memory.

**Test.** `TestANonVoterThatReturnsDuringAReviewRunsNoStaleCopy`.
