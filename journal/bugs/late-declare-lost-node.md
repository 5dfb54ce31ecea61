# A late `declare-lost` locked out a node that was up

**Found by** the review of cf2d4c0.

**How it showed.** The order waited in the queue of a node that had lost its quorum, and was applied after the target had come back.

**Cause.** Only the handler looked at the node's health. For a site, only the first of two passes looked at all.

**Fix.** The command carries the ledger's index and Raft's term. The ledger refuses it if the node has been up since that index, or the term has changed: the node whose return makes the quorum is not up yet when the queue is applied. The simulation then showed that a leader which has just lost its quorum keeps the entry in the old term, so a barrier goes first. A site is asked again just before it is recorded as lost.

**Cost.** An election during the command refuses it. A quorum that is lost between the barrier and the entry still leaves the order in the log. A ledger in protocol version 2 has only the handler's check.

**Test.** `TestALateOrderLosesNoNodeThatIsBack` in the simulation, and `TestANodeThatWasUpMeanwhileIsNotLost`.
