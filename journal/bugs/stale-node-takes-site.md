# A recovery on a long-absent node replaced a healthy site's ledger

**Found by** the review of cf2d4c0.

**How it showed.** `site recover` ran on a node that was cut off and had missed the replacement of its site's other machines. Once it was reconnected, the healthy nodes followed its ledger and deleted their replicas.

**Cause.** A forced log had a higher term, so Raft replaced committed entries. The plan locked out only the nodes that the stale one knew.

**Fix.** The forced term's upper 40 bits are the index at which the log forked. A node that has committed beyond it, or that holds a lease, ignores that log. If its own log keeps a quorum, the forced node stops. [forked-ledgers.md](../forked-ledgers.md) has the options.

**Cost.** The node that stops needs an operator to empty its data folder. Nodes of the release before do not know the rule. A node without a lease that has missed two recoveries judges only the later.

**Test.** `TestAForcedLedgerReplacesNoEntriesOfNodesThatItDidNotKnow` and `TestAForcedLedgerLocksOutNoNodesThatHaveAQuorum` in the simulation.
