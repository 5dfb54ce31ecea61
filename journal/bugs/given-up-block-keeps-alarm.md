# A rotten block that had been given up stayed under its alarm

**Found by** `TestALateSiteRecoverGivesUpNoOtherBlock`, in a run of CI. It had been seen once before.

**How it showed.** The host replaced the block on the operator's order. A minute later `status` still said that it had no good copy.

**Cause,** from the log and the code. A read that had begun before the replacement found the old block, and started another repair 1 ms later. While that was open the block did not count as mended. It then saw the new block, and ended without telling anybody. An idle desktop has nothing else that makes its host look again.

**Fix.** A host that finds a repair still open looks again shortly.

**Cost.** None.

**Test.** `TestAHostLooksAgainAtALostBlockThatWasStillUnderRepair`. Side by side on four cores, the cluster's test failed 3 of 100 runs without the fix, and none of 100 with it.
