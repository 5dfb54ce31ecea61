# One inventory of what a node holds

**The problem.** Each order that gives something up kept its own list of kinds. A node's removal knew of snapshots and a site's drain did not, a discard knew only of checkpoints, and an erasure did not know of a half-unpacked backup. Testers found four losses or leaks of that one form in release 6.

**What was built.** `control/inventory` has a table of the kinds in `data_dir`. Each says whether it holds a desktop's data, whether it may be the last copy, and whether a backup has it.

| Who asks | What happens to a kind that it has no rule for |
|---|---|
| `node backup` | It is saved |
| A site's drain | The drain waits, if the kind may be a last copy |
| An erasure | It is not confirmed, if the kind holds a desktop's data |

A unit test of each walks the table. A test on real nodes makes one of every kind, fails on an entry that none claims, and then searches all files after an erasure.

**What a site alone holds.** The ledger lists replicas, saves and copies that are set aside, and layers had a survey of their own. For the rest a node answers `ListHoldings`, and `inventory.Lost` says what fewer than two other nodes have sound.

| Option | Why not |
|---|---|
| Have every kind answer that call | The ledger knows what a dead node held, and the node cannot say. Plans for lost nodes need just that |
| One survey for each desktop, as `snapshot list` does | A site of Northlake has some 600 albums and the cluster 120 nodes, so each description would take 72,000 questions |
| List snapshots in the ledger | It adds 12,000 entries an hour, and the ledger is lost with its site |
| Only name the snapshots, as for images | The operator has no command that sends one, so a caution would leave only waiting or exporting |
| Wait for scheduled ones too | A destination that is short of disk thins them again, so the drain might never end |

Those numbers are counted, and not measured. So is the size of a full site's answer, about a megabyte, for which a verdict stands up to ten seconds.

**Waiting must end.** A first design only waited. With copying ahead off no snapshot leaves, so that drain would have hung. A drained site now says in surveys that it is closing, once its desktops have left, and its lasting snapshots then travel like moves. Where no wait can help, because the desktop's site is silent or not upgraded, the drain names them instead.

**Left.** A plan for a dead node or site cannot name the snapshots that only it had, since nothing else lists them. It says so in general words.
