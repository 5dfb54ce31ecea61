# Sleep on real nodes

## The problem

The simulator showed what sleep is worth ([lived-month](lived-month.md)), and nodes could not do it. A sleeper's memory is the only copy of unsaved work. So it must survive a node, and it must never run on a disk other than its own, which would corrupt that disk in silence.

## What a sleeper is to the ledger

| Option | Why not, or why |
|---|---|
| A state of its own beside running and stopped | Every rule that asks `Stopped` (about 90 places) would have needed a third answer. Failover, drains and cutovers with no process exist already for stopped desktops |
| **A stopped desktop that has a `Save`** | Chosen. Those places are right unchanged, but for the dozen that are about memory: room, handovers, mismatches, rebalancing. They now ask `Off` |

The cost is that `Stopped` no longer means "has no memory". A rule that forgets this errs towards keeping a save too long, which the comparison of the disk's root then catches.

## Where the memory is kept

| Option | Why not, or why |
|---|---|
| More blocks at the end of the replicated disk | Replication, repair and erasure would be free. But snapshots and off-site copies would carry the memory, and a move could not match it against the standby's memory |
| Layers in the depot | An earlier attempt did that. Pushed layers timed out when copying ahead was off, and 8 GiB took 10 to 18 s to load |
| The shelf's copy, which the heir already follows | It would make each sleep incremental. But that copy is the base for diffs, which a sleep would overwrite just before the evening's move, and much of the shelf is about giving copies up |
| **A file named by the memory's root** | Chosen. A file never has to be voided, since only the ledger says which root may run, and any copy that has the root is right |

Each sleep therefore writes all of the memory that is in use, on two nodes. Starting from the last save would cut that, and has not been tried.

## Who makes the copies

My first design had the host tell a second node to fetch, and a collector remove files that the ledger did not name. A node whose ledger lags then removes a file that has just been counted. A read barrier closes that, but not for a move that is cancelled and repeated, which brings the same root again.
So each node follows the ledger by itself (`control/saves`), does one thing at a time for a desktop, and counts the ledger's answer as part of it. The same loop makes the second copy, replaces a lost node, follows a move inside the site and scrubs. Nothing is sent between the nodes' agents.

## Voiding

The void is the `Start` that every epoch has anyway, so a waking costs no entry of its own. The process is bound to its epoch before that and resumed after it. Binding afterwards would have let a daemon's restart between the two cost the memory.
A host that dies just after `Start` reboots its desktop though that may never have run. It cannot be told from one that did.

Listing every command that changes a disk seemed sure to miss one some day. So the host also compares the disk's root with the save's before each waking, which is what the model needs when a ledger goes back alone.

**A site that is restored unnoticed can wake one save twice.** `node backup` leaves saves out, and a ledger that learns that it is old voids them. What is left is a snapshot of every disk that no witness contradicts. Memory and disk then go back together, to a pair that really existed. That loses what the restore loses anyway, and the model shows that the memory meets no other disk. The guest's random numbers may repeat, as after any resumed snapshot. Preventing it needs a witness's word at each waking, which would put the WAN into every morning.

## Room

A sleeper's memory stays counted at its host and its heir, and a waking is never refused for room. Counting on sleepers' RAM needs a way to make room as a user arrives, and was not built.

## Figures

A stand-in of 1 GiB with 759 MiB in use, on nine nodes that shared four cores and a tmpfs, while the machine's load was over 100. These are single runs through the command line.

| | |
|---|---|
| `desktop sleep` | 2.8, 4.3 and 4.7 s |
| `desktop wake`, not loaded ahead | 1.4 s |
| A first move asleep, at 100 Mbit/s | 14.7 and 15.2 s, for 117 MiB |
| A move asleep to a fresh standby | 4.4 to 5.2 s, for 0 to 91 KiB. Nearly all of it is writing and reading back two copies |
| The host's daemon, a minute after the sleeper came, with two standbys to refresh | 42 MB, where the node with the second copy had 16 and the third 13 |

So a move asleep costs the link nothing, but is not free for the disks. A standby of a sleeper is also still loaded ahead at its own site, in memory that is spare there.

## What the tests found

- The model holds, and each of five removed rules gives a counterexample.
- The first 2,800 storms with sleep had one failure, which was the product's: a copy whose sync had failed was left on the disk, since the node remembered only copies that it had finished.
- Ten more failures in 7,000 storms were the judges'. They did not follow a lost site's recovery, took a retired process for one that runs on, and missed a `Start` that they saw only together with the next failover. That last was a power cut 5 ms after the process had been bound, which is the ordinary failover above.
- On real nodes, a load ahead was dropped by the very look that woke its desktop for a patch. And a move asleep sent twenty empty rounds while the destination wrote its copies.
- A sleeper that moves to a site whose QEMU cannot continue it finds that out only as it wakes, when it can no longer move. So `sleep` takes a waking back.
