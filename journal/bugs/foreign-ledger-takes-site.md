# Another site's backup on one node took the site over

**Found by** the review of cf2d4c0.

**How it showed.** The other two nodes preferred the foreign log, which had a higher term. `site recover` then installed it, and they deleted their replicas.

**Cause.** Nothing tied a folder or a log to its node.

**Fix.** `data_dir/owner` names the node and the cluster. A log whose group has no node of the site is neither opened nor counted in a census, which covers a ledger that was copied alone. One copied alone from another cluster with the very same node names was [not noticed](foreign-ledger-same-names.md).

**Cost.** None.

**Test.** `TestAnotherSitesLedgerIsNotFollowed` in the simulation, and `TestADaemonRefusesFoldersThatAreNotItsOwn` end to end.
