# Telling a copy of the past from one that a restore undid

**The problem.** A restored site looks, from inside, like one that lost its power, and it uses its epochs, terms and positions a second time. Three questions depended on those numbers: may this checkpoint go, which ledger is the newest, and which replica.
For the first, each bug had added a mark (`Rewound`, `Revival`, `Resumptions`), two predicates read them, and two bugs were still open. [One](bugs/later-checkpoint-not-set-aside.md) erased a later checkpoint, and [the other](bugs/later-backup-downs-site.md) lost acknowledged writes in 10 of 12 seeds once it had a test.

**The rule.** Whatever goes on from a copy that may be old begins a branch with a random ID, and each copy is labelled with its branch and position. Only an ancestor may go. `control/lineage` is that rule alone, for any kind of position. A disk has a lineage, and so has a ledger.
Both uses were modelled first: `setback.pml` has a counterexample for each of ten removed rules, and `stray.pml` for four. One of the ten is a fault that the first design had: a deletion that is sent before the restored site's failover has begun the branch.

## Checkpoints

| Option | Why not, or why |
|---|---|
| Send the marks with a deletion | Closes the known bug in 14 lines. With only that, one of 600 random histories of restores still lost a checkpoint |
| Convert the marks into branches | `Rewound` has no position, `Revival` has a time, and joined resumptions no longer name one branch. Two nodes could convert one history differently |
| Set aside whatever the lineage does not know | A desktop loses its lineage at each site in protocol version 3. Every commuter would raise an alarm on coming home during an upgrade |
| **Three answers: ancestor, stray, or older than the lineage** | Chosen. The third is left to the marks, which must be kept up for version 3 anyway. Once that has gone, it becomes "set aside" and `resumption.go` goes |

Both predicates ran side by side in 1,200 random histories of backups, restores, evictions, deletions and moves (`TestRandomRestoresLoseNoLaterCheckpoint` at `-plays 200`). That test knows which checkpoints a restore has undone, and lost none.

| Judgements that the lineage could make | The marks say keep | The marks say it may go |
|---|---|---|
| Stray | 917 | 94 |
| Ancestor | 16 | 5,746 |

In the scripted tests the two never differed. The marks are mostly saved by the review, which sees an epoch that the ledger lacks.

A branch from nothing, which makes every checkpoint a stray, stands wherever `Rewound` rose. A position would set fewer aside, but a ledger that is known to be old may not know which branch its own disks are on.
The lineage cannot travel in a sighting, which must stay small and comparable. So the standby's keeper, or whichever node hears of a deletion, records it in its ledger, for the nodes that are down.

**A wrong guess** was that the rule would replace seven fields. `Trashed`, `Purged` and `Fed` order a deletion against a copy, and `Salvaged` guards files whose position cannot be read. None of them asks about ancestry.

## Ledgers and replicas

| Option | Why not, or why |
|---|---|
| Put the date into the term | It has 24 bits to spare, and a wrong clock would then cost writes after a mere power cut |
| Distrust a node's replicas if its ledger is a stray | Misses a restore of the `desktops` folder alone |
| Keep a replica's branch in a file beside its store | It cannot change in one step with the position, and either order has a crash that misjudges the only copy of a write |
| Stamp the desktop's branch | That can change under a running host, and a standby has none of its own |
| **Stamp the ledger's branch in each record** | Chosen. The term's index is then its place in the ledger's lineage, so the census and the failover ask the same question |

A census compares only what logs have committed, since in one history that never diverges. Two nodes that share an entry which is not committed prove nothing: one of them may be an old disk.
Only voters are counted, because each waits for all the others and so all decide alike. Clocks only break a tie.
A failover discounts a stray only if it is alone. If the ledgers were restored and the disks were not, the strays are the ones with the writes.

**Cost.** Eight bytes in each record of a store. About 60 bytes for each branch in a desktop's record, its checkpoints and the answer to a search, and 32 branches at most. One ledger entry when a standby is made, and one for each new branch. A node that has rebooted replays its ledger twice.

**Snapshots** are labelled with a branch and a position too. The guess here was that going back to one would be a fork, as a recovery is. [It is not](snapshots.md).
