# A move to a node that was down blamed the link's scheduler

**Found by** a tester.

**How it showed.** The move waited, and said "the link to south has no scheduler that answers".

**Cause.** A move's demand for the link goes through its keeper, so a named node's silence looks like a scheduler's.

**Fix.** The obstacle names the node that was asked, whether or not the move named it, and says that it may be down. The move still waits for it, for up to 10 minutes.

**Cost.** None.

**Test.** `TestAMoveToANodeThatIsDownNamesIt`.
