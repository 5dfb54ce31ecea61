# What daemons spend on memory that has not changed

The goals were a return of 2 GiB in 2.5 core-seconds, all of rush-hour.toml in 600, a resting desktop of 512 MiB in 18 MiB at each site, and a crowded day on eight cores within two points of its simulation.
[fingerprints](fingerprints.md) and [leftovers](leftovers.md) are the two large changes. This entry has the profile, the smaller ones and the results.

## Where a rush's CPU goes

This is `perf` over all of a third of rush-hour.toml, as [leftovers](leftovers.md#gains) describes it, with kernel time. Each column is one run. The second leaves out 148 s of sketching layers, which the lab has since done once for all nodes.

| Daemons' core-seconds | bd0bd81 | Afterwards |
|---|---|---|
| Loading and hashing whole memories | 57 | 18 |
| Go's scheduler and monitor | 44 | 45 |
| Each node's one check of the base layer, the same work in both | 40 | 46 |
| Garbage collection | 22 | 12 |
| Passing copies to heirs | 19 | 14 |
| The rest: disks and their replicas, standbys' stores, the codec, streams and datagrams | 205 | 198 |
| All | 387 | 333 |
| Of that, the morning and the evening | 99 | 66 |

I had expected loading and hashing to be 44% of the run, as an earlier profile found them to be of a rush. They were 15%. Half of the run is its set-up, with boots and first visits, and the rest has no large part.
So a third of the CPU was out of reach by these means. Two things alone take a quarter of the goal: 21 idle daemons at 15 millicores for 370 s, and the checks of the layer.

## The smaller changes

| Change | By itself |
|---|---|
| Blocks go to an heir as cargo, and not through CBOR | 20.6 to 14.2 s |
| Polls fall on one beat of the process. An idle daemon woke 170 times a second | 21 to 19 millicores, in one run side by side |
| A standby packs a page as it comes, unless a move keeps sending it | Not measured alone. It spares a copy, and packing again for the heir |
| A tree's leaf is 512 bytes without pointers, and was 576 | 11% of each tree, by arithmetic |
| `Tree.Share` joins the trees of a machine, its standby, that one's store and its mirrors | 4.3 MiB for each tree of 512 MiB, by arithmetic |

## What failed

- **Fewer processors for an idle daemon.** With 22, 4, 2 and 1, it took 19, 18, 17 and 13 millicores. Only the last gains, and there one sync would hold up the lease.
- **A fuller index of the receiver's pages,** with 7 to 9 in a bucket and not 4 to 6, would save 1 MiB a desktop. It lost 608 pages where its test allows 64.
- **Four lab runs on one machine's disk,** to save time. A sync took up to 1.5 s, and none ended within its limit. Their daemons had by then spent 1,854 s on rush-hour.toml against bd0bd81's 1,977, and 2,777 s on the crowded day against 2,694.
  Neither day had ended all its evening's moves. So these show no gain, and the crowded day's goal is still unmeasured.

I did not share trees through a table of nodes by hash. It would need no calls, but a weak pointer and a map entry for each leaf.

## Results

A return of 2 GiB with an overlay of 1 GiB, among six daemons on an idle machine of 32 EPYC cores, cost 3.3, 3.4 and 3.0 core-seconds. In turns with it, bd0bd81 took 13.3, 14.2 and 13.8.
That counts all daemons until they are quiet again. Two reads of the whole memory remain, the audit and the next process's check, which were 1 s in a profile.

Eight resting desktops of 512 MiB, with overlays of 256 MiB, were measured a minute after one move each, once. The daemons' anonymous memory for each was 24 MiB at the standbys' site and 31 at the running one, against bd0bd81's 37 and 44.
Both are over bd0bd81's empty daemons. Over this release's own they read 12 and 20, but those held 90 to 100 MiB more for each site just after an image's import, so I do not count that.
The live heap was 19 and 28 MiB a desktop. Trees are 10 to 11 of that and stores' extents 5 to 6, over half of both for the disk's three replicas. Going lower needs an index that stays on disk.

All of rush-hour.toml, with seed 7106, took the daemons 945 core-seconds at f387de2d. That was one run under `perf`, on ten cores and a tmpfs, at a load of 40 to 100. One desktop waited 664 ms for its disk during the set-up.
The regulars' median was 0.8 s, and their slowest took 7.5, 5.1, 4.6 and 4.1 s, so the goal of 3.75 s was missed again on this seed. All four were analysts, with 7 MB each, who asked between 6.6 and 9.7 s into the morning.
The regulars' moves that ended in the 11 s from the sixth carried 105 MB, where the link holds about 130, and newcomers were sending too. So I take it for queueing behind smaller moves, but did not trace the grants.
bd0bd81 ran straight afterwards, at a load of 11 to 40. It took 1,263 s, of which the two rushes were 345 against 214. It had 175 violations, and its slowest regular took 10 s.

## A second pass

This is the third of rush-hour.toml again, by the goroutine that each sample belonged to. Each column is one run on 22 cores, at loads of about 45 and 75. The check of layers is the same work in both.

| Daemons' core-seconds | 7bebcf16 | 9aa65d00 | What changed |
|---|---|---|---|
| Go's scheduler and monitor | 43.8 | 22.0 | [Fewer wake-ups](idle-daemons.md). The higher load may have helped |
| The check of layers | 37.0 | 35.6 | |
| Standbys' stores and heirs' copies | 21.2 | 16.3 | Borrowed buffers, from the work on [fast links](fast-links.md) |
| Indexing for splices | 11.3 | 7.3 | It reads 64 pages at a time, and not one |
| Garbage collection | 11.1 | 7.3 | |
| Reading whole memories | 10.7 | 8.0 | [In place](fingerprints.md#reading-in-place) |
| Loading standbys | 3.7 | 0.5 | [Leftovers follow them](leftovers.md#following-the-standby) |
| The rest: disks, replicas, the codec, streams and datagrams | 122 | 114 | |
| All | 260 | 211 | |

Nothing large is left that goes by the memory's size. Half of the run is still its set-up, which writes every overlay six times and checks the layer 21 times.
Checking layers four blocks at a time, in parts that stay in the cache, gave 652 to 811 MB/s against 692 to 797, and was left out. Checking them by their CRCs would be far quicker, but would no longer verify their hashes.

| RAM for a resting desktop, from sampled heap profiles | MiB saved |
|---|---|
| The standby takes the machine's hashes at arrival. I first had the machine take the standby's, which saved nothing, since the mirror still held the machine's | 5, where it runs |
| The standby's cache drops its tables once it is empty | Up to 2.8, where it runs |
| Sixteen blocks that lie end to end keep one offset, in 112 bytes and not 224. Scattered ones take 240 | 0.4 to 3 |
| Write buffers are not kept on every processor | About 1 |

### The second results

Three runs of each build were begun in turn on a machine of 32 EPYC cores. The first three were starved by its host, and had not ended after eight minutes: two of bd0bd81 and one of 5b52d4a2. These are the others, in order.
rush-hour.toml ran with seed 7106, on ten cores and a tmpfs. From its 70th second, the return and then the resting desktops were measured on ten other cores, which probably slowed both.

| | 5b52d4a2 | bd0bd81 | 5b52d4a2 | Goal |
|---|---|---|---|---|
| rush-hour.toml, core-seconds | **1,156** | 1,462 | **1,039** | 600 |
| Its set-up | 448 | 580 | 364 | |
| Night and workday | 456 | 467 | 436 | |
| Morning and evening | 252 | 415 | 239 | |
| Violations. The first of each run was a wait for a disk, of 518, 781 and 509 ms | **4** | 197 | **2** | 0 |
| A return of 2 GiB, core-seconds | 2.5 | 11.2 | 2.0 | 2.5 |
| MiB for a resting desktop, at the standby's site and its own, over bd0bd81's empty daemons | **21, 28** | 38, 34 | **22, 27** | 18 |
| Over the build's own, 30 s after an import | 18, 25 | | 19, 25 | |

The whole run's ratio to bd0bd81, 0.71 to 0.79, is no better than the 0.75 before this pass, and the night and workday gained almost nothing. 5b52d4a2 also takes hourly snapshots, which the profile's builds did not.
I suspect that those took back the gain, but made no profile of that build.

day-crowded.toml with a fifth more commuters had 82.0% on time in one run of 9fa0cd40 on eight cores, where the simulator has 89.1. Its link was 96 to 99% full throughout, so the gap is now bytes and not cores.

A resting desktop's live heap is now 17 to 19 MiB, of which hashes are 11. The rest of its RSS is spans that are partly empty, and garbage between two trims.
I did not move cold leaves to a mapped file. A fault on a disk that hangs would stop the whole Go runtime, and the lease with it.

### Disk at rest

Ten desktops of month-day.toml were measured after twelve of its hours. Replicas and their checkpoints took 1.12 times their live blocks, and copies of memory 1.53 times, records' heads included.
That is under a fifth of all, and compacting sooner would cost CPU, so it stays. The rest is six replicas and four copies of memory for each desktop.
