# One node from a backup that a restore had undone took its site down

**Found by** a tester. The simulation then showed that it also lost acknowledged writes.

**How it showed.** A site was restored from Monday's backup, and ran on. Later one node was put back from Tuesday's. No node had a quorum again, or the desktop booted from Tuesday's disk.

**Cause.** A restored site uses its terms a second time, and four places took the highest for the latest.

| Place | Fix |
|---|---|
| A census took the node's own log | It leaves that out if a majority of the voters hold leases |
| A failover took its disk | An unlisted replica that is ahead of two listed ones is passed over, as if it had not answered, which the model allows |
| The host took its own copy for damaged, since that peer was further in a term of the same name | Only a listed peer is believed in that |
| The replica's fence refused the host for good, once a review had lifted the highest epoch | A replica that is ahead of its resident's own term is reported, so that the desktop takes a new epoch |

**Cost.** The last reboots the desktop. A host that reboots with a write that neither peer has no longer gets its desktop back, and one that led the ledger drops the entries that no other had.

**Second fix.** Those four left the case in which the whole site restarts as the node is put back, or the host reboots with it. Nothing told the two histories apart, and 10 of 12 seeds lost writes or never booted.
Each start of a whole site now begins a branch of the ledger's [lineage](../lineage.md). A census leaves out a log that diverges from the others' (L5), and a failover takes a replica whose term was given out on another branch for empty (D10).

**Its cost.** Eight bytes in each record of a store, and a second replay of the ledger as a node starts after a reboot. [What a lineage does not remember](stray-older-than-lineage.md) needed a third fix.

**Test.** `TestANodeThatIsPutBackToWhatARestoreUndidFollowsItsSite` and `internal/lab/sim/stray_test.go`, in the simulation.
