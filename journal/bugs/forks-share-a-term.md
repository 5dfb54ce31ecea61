# Two ledgers that were forced from one index passed for one

**Found by** a tester, from reading.

**How it showed.** `site recover` reached only its own node, which then failed, and was repeated on the other two. The first node came back and followed them, on top of a state of its own.

**Cause.** A forced log's term and first index depended only on where it forked, so Raft took the two snapshots for the same.

**Fix.** Both also say which node forced it. A node whose fork has committed nothing follows a higher one, or a lower one that has. Otherwise the rule for forks stops one side.
At first it gave way only to a higher one, and random recoveries showed a node that was cut off for a moment having to be emptied.
One node could still make one term twice, if it lost its power after sending the log and before storing it. So it now stores the log first, and answers no census meanwhile, since an answer carries the log too.

`site recover` in a ledger of version 2 now also raises the revisions of desktops that may have lost writes, so that late orders and open disks end there too.

**Cost.** Six bits of the term, which leaves a ledger 2^34 entries. `site recover` takes one sync longer.

**Test.** `TestTwoLedgersThatAreForcedFromOneIndexDoNotPassForOne` and `TestNoNodeGetsAForcedLedgerBeforeItsOwnNodeHasStoredIt` in the simulation, and `TestARecoveryInVersion2EndsTheOrdersOfThoseWhoSawLostWrites`.
