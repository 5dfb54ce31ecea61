# What was left open of snapshots and off-site copies

[The check](promise-check-of-snapshots.md) left eight things. This has the choices, and what a walk through the whole feature found.

## Which later snapshots count

Three snapshots were missing after a lost site, "probably by the rule". They were, and [the rule was wrong](bugs/unsent-snapshots-displace-history.md): I expected it to cost one snapshot, and on a full link it cost all the hourly ones.
The old runs' records cannot show that this was their cause. The simulation shows that it is enough.

| Option | |
|---|---|
| Count only snapshots that two sites have | A site that cannot send would never thin, and a cluster of one site would need a rule of its own |
| Each node counts only its own | The sites that a desktop has left get no more, and would keep 24 hours for ever |
| **Its own, its site's, and those at two sites** | Built. No node keeps more than the schedule's number. The list can be longer, since it joins two sites' |

## A node that one guest has filled

| Option | |
|---|---|
| Thin from 1¼ margins | Only moves the gap |
| In the gap, refuse only the desktop that takes the most | That one never gets another snapshot, and two such guests need a definition of a fair share |
| **No gap, and a mark of what was dropped** | [Built](bugs/one-guest-stops-snapshots.md). The guest's history rolls on, and is shorter |

On real nodes with disks of 512 MiB, one desktop rewrote 16 MiB between snapshots and another a block. One run of each:

| | Taken of 24, for each | Kept of the busy one | Of the calm one | Longest write of 1 MiB |
|---|---|---|---|---|
| Stopping at 1¼ | 13 | 13 | 13 | 350 ms |
| Now | 24 | 15 | 24 | 354 ms |

The gap had also ended a fetch before it could have others thinned. A fetch now ends if its blocks would not fit.
At first it only ended, and the curator chose the same node for ever while its neighbour had room. So it sets the mark too.

## A lost desktop's name

Erasing its snapshots when the name is used again would take three lines. But they may be all that is left of the desktop, and the runbook told operators to create it again.
Listing them beside the new desktop's would need a question to every site for each list. So [they keep the name](bugs/reused-name-hides-snapshots.md), as a standby does.

## A copy beside a late move

A checkpoint inside the move's session would have the move's rank, which is what it waits at, and another site would need the whole disk. So a move with no grant closes its session once the copy is overdue, and opens another when it has the link.
By default that needs a move that has waited half an hour, and a copy that no longer bids only for idle time. It costs that move one more greeting.

On real nodes at 3 Mbit/s, with a goal of 10 s, four other desktops' copies overtook a first visit. One run of each:

| | The copy's age 34 s after the request | After 64 s | The move sent |
|---|---|---|---|
| Before | 39 s | 69 s | 49.6 MB |
| After | 38 s | 1 s | 48.3 MB |

My first experiment showed no gain, since a second move did the overtaking. No copy goes before a move that can be on time, so a link full of those still lets copies age. So does one move that keeps the link for hours.

## Rule R7

`spec/deletion.pml` has two deletions, two restores, two sites and late messages, in 832,410 states. Each of seven removed rules gives a counterexample, and all that takes 7 s.
Its claim that a deletion spares the copy leaves out one that changes sites after the deletion, whose late purge may take it. The site then reports that, as it does an eviction, and the copy is made again.

The simulation's new sender of the disk alone goes on after a deletion and beside a move, and records the copy's age. The scripts of snapshots use it, and `TestSeeds` does not.
A storm of deletions, restores, evictions and moves, and then a lost site, passed 499 of 500 seeds. In the other the script left the simulation's own failures of boots switched on.

## The walk

Nine nodes of `lab up` on a tmpfs, with links of 100 Mbit/s, on a machine whose load was 70 to 100. One run of each.

| | 64 MiB, with 1 written | 1 TiB, with 808 MiB written |
|---|---|---|
| `snapshot take` | 0.8 to 1.4 s, to two sites | 1.2 s, then 0.5, to one. The longest write took 14 ms |
| `snapshot list` | 0.1 to 0.5 s, and 4.3 while its site is silent | 0.1 s |
| `snapshot rollback` | 2.2 s at a third site, and 0.6 after a recovery | 0.9 s, also for 512 MiB |
| `snapshot clone` | 1.0 s, and 5.1 while its site is silent | 10.6 s |
| An export, and an increment | 2.0 and 1.4 s | 6.2 and 0.8 s |
| Importing that chain | 1.5 s | 14.1 s |
| Erasing | 0.3 s | 0.7 s |

The worst was a rollback that had to bring 256 MiB to a third site: 51 s, where the link needs 23. A fetch had one part of 1 MiB under way. With 128 MiB, whose floor is 11.4 s, alternately for the first two rows:

| Parts under way | The command took |
|---|---|
| 1 | 27.5, 27.5 and 28.3 s |
| **3** | 19.0, 17.4 and 17.9 s |
| 5 | 18.5 and 17.0 s |

The rest was not traced. It includes the hashes' round trips, a second node's copy and the rewriting. Fetches that nobody waits for still have one part.

`offsite list` also said "0 of 0 could be recovered" of a site that was down, and now names the command that knows.

## Left

- A rollback and a clone show no progress.
- NBD does not say where a snapshot has holes, so a tool that copies one reads its whole size. `desktop export` does not.
- A lost desktop's plan says "no checkpoint", and not that it has snapshots.
