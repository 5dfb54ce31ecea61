# A rebalance that had done nothing reported success

**Found by** [a trial from the manual](../trying-version-4.md), before any release had it.

**Cause.** The command took any end for an even site. A lost replica or a pause also ends it.

**Fix.** It names the reason, and exits with 1.

**Test.** `TestARebalanceSaysWhyItEndedEarly`.
