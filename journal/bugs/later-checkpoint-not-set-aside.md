# A later checkpoint was dropped or replaced after a restore

**Found by** a tester, whose script was lost. Reading the code for its cause gave four ways, each of which then showed in the simulation.

| How it showed | Cause | Fix |
|---|---|---|
| A standby was evicted between its desktop's restore and its next checkpoint, and the later one went with it. So did one on a node whose daemon was down | A standby heard of resumptions only with a checkpoint, and a folder that was given up was checked only against a recovery | The search before an eviction brings the mark and the resumptions, the ledger keeps them, and every removal checks them. A held desktop's standby is not evicted |
| The backup was made while the desktop waited for a failover, and the next checkpoint replaced the later one | The restored ledger booted that epoch a second time, so neither the review nor R8 saw a step back | Failovers take new epochs when a whole site restarts, as after `site recover` |
| A checkpoint that the host's new daemon had taken at once was replaced | It had no position until a write was acknowledged, and took that of the checkpoint before | It has the position of the host's disk |
| The desktop booted before the review had answered, and got no new checkpoint until its next boot or move. A lost site would have cost every write since the restore | Its own epoch was below the old checkpoint's, so each new one was taken for a late message | A checkpoint, and a change of user, have the epoch in which the desktop is announced |

400 random histories of restores, restarts at either site, moves inside a site and evictions then each set exactly the later checkpoints aside.

Four more ways were left, or found later. They went with the change to [lineages](../lineage.md).

| How it showed | Cause | Fix |
|---|---|---|
| `desktop delete` erased the standby with its later checkpoint, and `desktop restore` brought back only the backup's disk | A deletion brought no news of the restore | It brings the lineage, and waits for the failover that begins the branch |
| One of 600 random histories of restores lost a checkpoint, even with that fix | The marks are counters and epochs, which a restored site uses again | A branch has a random ID |
| A deletion or an eviction came in the second after a restored site's review, while the host, which had no vote, was still off | The ledger had it as up, so no failover was due yet | Both wait until the host has proposed something since the site started |
| Read in the code: a checkpoint that was borrowed from a neighbour replaced the node's own unchecked | A fifth place that ends a checkpoint | The same predicate |

Those histories also showed an erasure that missed a checkpoint which was aside: its site had given the standby up, and so did not say in the next review that it had a copy. It now does.

**Cost.** A search's answer has up to 16 positions more. An eviction that sets a checkpoint aside frees no disk until an operator removes it. While a restarted site waits for a silent one, its desktops' standbys give up only their memory.

**Test.** `superseded_test.go` and `restores_test.go` in `internal/lab/sim`, and `TestAHandoverIsNoEarlierThanTheCheckpointsOfADesktopWhoseEpochHasGoneBack`.
