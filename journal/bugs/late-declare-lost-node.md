# A late `declare-lost` locked out a node that was up

**Found by** the review of cf2d4c0.

**How it showed.** The order waited in the queue of a node that had lost its quorum, and was applied after the target had come back.

**Cause.** Only the handler looked at the node's health. For a site, only the first of two passes looked at all.

**Fix.** The command carries the ledger's index and Raft's term. The ledger refuses it if the node has been up since that index, or the term has changed: the node whose return makes the quorum is not up yet when the queue is applied. The simulation then showed that a leader which has just lost its quorum keeps the entry in the old term, so a barrier goes first. A site is asked again just before it is recorded as lost.

**Cost.** An election during the command refuses it. A ledger in protocol version 2 has only the handler's check.

**What is left cannot be fixed.** If the quorum ends just as the entry is logged, the command ends with code 4, and the entry may be committed when the node returns.

1. Let `declare-lost` of voter C take any number of entries, and take a run in which it succeeds. The leader A has logged the last, B has confirmed it, and A has answered. A then dies before B hears of the commit, and C returns.
2. In a second run B's confirmation is lost, so the command times out. A dies, and C returns.
3. B and C hold the same bytes in both. They must lock C out in the first, since the site may have acted on that. So they do in the second.

A second entry that needs the command to be waiting therefore only moves the gap, as the barrier did. The entry comes before the node's join in the log, so the node never serves in between: the outcome is that of an order which was carried out in time, and whose answer was lost.

**Test.** `TestAnOrderThatWasLoggedAsTheQuorumEndedNeverLosesANodeThatHasServedSince` and `TestALateOrderLosesNoNodeThatIsBack` in the simulation, and `TestANodeThatWasUpMeanwhileIsNotLost`.
`TestAnOrderThatHasTimedOutMayStillLockANodeOut` shows what is left, which is now an [assumption](../assumptions.md).
