# A site's own rebalance was shown as an operator's

**Found by** a tester of release 6.

**Cause.** The command line and the console take a move with no name for an operator's, and an automatic rebalance has none.

**Fix.** The API names the site, as it does for a drain that the site began. Both front ends then agree.

**Test.** `TestARebalanceThatNobodyAskedForIsTheSitesOwn`.

**Cost.** None.
