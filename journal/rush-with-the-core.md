# The rush hour with the core merged

The [merge of the core](merging-the-core.md) brought a faster data path, off-site copies and snapshots. What do they gain and cost in a rush on real processes?
[The last comparison](costs-of-version-6.md) had four invalid runs of six, and read only three violations of each.

## Method

`driftdesk lab run scenarios/rush-hour.toml --seed N` ran with 7abad894 (old) and 7b69b9c3 (new) in turn, old first, with no warm-up. Each side used its own lab and stand-ins.
The machine was a fresh virtual one with 32 EPYC cores, which did nothing else, and all nodes had their data on its one ext4 disk. The seeds were chosen beforehand, and no run was repeated or left out.
`/proc/stat` and `/proc/diskstats` were read twice a second, and every violation was set beside them, the lab's own syncs and the node's log. Only those summaries were kept.

7b69b9c3 lacks what came later that day: settings in the ledger, desktops that follow their users home, finer datagrams on the WAN, and three changes to fast moves.

## The runs

Misses are in **bold**. Every goal of `score.py` that is not in the table was met in all six.

| Seed | 63101 | | 63102 | | 63103 | | Goal |
|---|---|---|---|---|---|---|---|
| Commit | Old | New | Old | New | Old | New | |
| Valid | Yes | Yes | Yes | Yes | Yes | Yes | |
| Seconds that the cores waited for the host | 72 | 15 | 15 | 378 | 198 | 56 | |
| On time, of 120 | 119 | 119 | 119 | 120 | 119 | 119 | 118 |
| Regulars' p50, s | 0.56 | 0.45 | 0.77 | 0.79 | 0.92 | **1.02** | 1 |
| Regulars' p90, s | 1.19 | 1.04 | 1.47 | 1.81 | 2.86 | 2.67 | |
| Regulars' p99, s | 2.23 | 2.31 | **5.32** | 3.09 | **6.94** | **5.16** | 3.75 |
| Slowest move, s | 33.6 | 33.0 | 38.3 | 24.4 | 43.5 | 42.7 | 50 |
| Freeze p50, ms | 105 | 62 | 113 | 91 | 101 | 69 | |
| Freeze p99, ms | 175 | 148 | 174 | 166 | 172 | 147 | 200 |
| Longest freeze in a rush, ms | 176 | 148 | 183 | 171 | 180 | 154 | |
| The same with the set-up's moves | 246 | 148 | 262 | 171 | 262 | 154 | 500 |
| Violations | 0 | **36** | 0 | **3** | **70** | **3** | 0 |
| Longest wait for a disk, ms | 344 | **672** | 322 | **518** | **3,789** | **532** | 500 |
| The lab's longest sync, ms | 122 | 282 | 80 | 171 | 2,056 | 145 | |
| The machine's CPU, as its host counts it, s | 3,574 | 2,790 | 3,071 | 2,893 | 3,499 | 2,836 | |
| The daemons' CPU in all phases, s | 2,005 | 1,416 | 1,710 | 1,477 | 1,944 | 1,409 | |
| Of that, in the set-up's 57 first visits | 743 | 396 | 517 | 367 | 708 | 396 | |
| In the two rushes | 534 | 397 | 509 | 472 | 485 | 393 | |
| Sent by all sites in the night, MB | 546 | 848 | 543 | 847 | 549 | 817 | |
| In the morning | 604 | 603 | 594 | 532 | 556 | 556 | |
| In the workday | 1,014 | 1,017 | 1,007 | 1,011 | 1,013 | 1,015 | |
| In the evening | 205 | 205 | 204 | 203 | 205 | 206 | |
| The whole run, s | 444 | 436 | 433 | 433 | 466 | 443 | |

**One old run met every goal, and no new one did.**

The freeze and the CPU are lower in every new run than in any old one. The medians are 69 against 105 ms, and 2,836 against 3,499 s.
The regulars' waits differ more between seeds than between commits, so these runs show no gain there.

The night's traffic is 270 to 300 MB higher, which adds 10 to 13% to the four shaped phases. It is the first off-site copies of the three newcomers, who have no standby elsewhere. The simulator shows it on the same seeds:
its nights send 833, 819 and 787 MB, and with `--no-offsite-copies` 530, 526 and 533. Each is 15 to 30 MB under the real figure, new and old. The extra bytes pass between the suburbs, and downtown's link carries only 7 MB more.

## Where the time goes

These are of the three new runs. A move's time and its bytes are separate medians.

| | Morning | Evening |
|---|---|---|
| Cores busy, of 32 | 6, 7, 5 | 9, 9, 8 |
| The disk had a request, % | 18, 35, 21 | 28, 44, 31 |
| Sent by all sites, MB/s. Downtown's link carries 12.5 | 11.0, 11.1, 11.6 | 7.9, 7.5, 7.6 |
| A regular's move, s | 0.39, 0.88, 1.34 | 0.69, 0.77, 0.78 |
| Its bytes, MB | 0.5, 0.6, 3.2 | 1.5, 1.5, 1.7 |
| Those bytes on an empty link, s | 0.04, 0.05, 0.26 | 0.12, 0.12, 0.13 |

- **Cores and disk have room in both rushes.** That is why the saved CPU bought no time, as [the whole rush](where-the-time-goes.md#what-to-speed-up-in-order) had suggested.
- **The morning is bound by the link.** No regular took over 5.5 s, so the late moves are first visits.
- **The median regular takes 5 to 19 times what its bytes need.** In the evening that is 0.6 s more, on a link that is about 60% full. These runs do not divide it into queueing, round trips and the rounds' fixed costs.
- **The regulars' tail is the analysts.** They are ten of the twelve moves that were the four slowest of a run. Most sent about 7 MB, which is 0.6 s of link, over the longest and lossiest path, and they took 2.1 to 5.5 s.
  At seed 63103 the three slowest were asked for within four seconds of each other. The p99 of 114 moves is the second slowest, so one such meeting decides that goal.

## Whose the disk waits are

All 112 violations are waits for a disk, and all came in the set-up. None came in a night, a workday or a rush. Violations less than 2 s apart are one row.

| Run | When | Waits | Nodes | Longest, s | Node with most, and what it logged | The lab's own sync, ms | Disk busy, % | Written, MB/s | Cores busy |
|---|---|---|---|---|---|---|---|---|---|
| New, 63101 | 9 s into the boots | 36 | 13 | 0.67 | inner-1/1: stalls, and changes to the ledger | 282 | 100 | 281 | 3 |
| New, 63102 | 9 s into the boots | 3 | 3 | 0.52 | outer-1/1: changes to the ledger, and a boot | 171 | 100 | 646 | 5 |
| New, 63103 | 20 s into the boots | 2 | 2 | 0.53 | inner-2/1: a boot, and a change to the ledger | Under 100 | 100 | 285 | 3 |
| | 23 s | 1 | 1 | 0.51 | outer-1/3: a stall | Under 100 | 100 | 354 | 4 |
| Old, 63103 | 5 s into the boots | 8 | 8 | 0.77 | inner-2/3: a boot, and a stall | 277 | 100 | 325 | 5 |
| | 8 s | 17 | 12 | 3.7 | outer-2/2: stalls, and changes to the ledger | 1,590 | 100 | 57 | 3 |
| | 4 s into the first visits | 13 | 9 | 1.2 | inner-1/2: stalls | 1,114 | 90 | 251 | 10 |
| | 37 s | 32 | 14 | 3.0 | downtown/4: stalls | 2,056 | 99 | 76 | 7 |

Over a run's boots the disk took 450 to 600 MB/s, and was busy 81 to 93% of the time.

Three new runs of three with violations, against one old, looked like a regression. So the boots ran alone, on a second fresh machine, ten times on each side in turn.
That is `rush-hour.toml` with its phases replaced by one of a second with no moves, and seeds 63111 to 63120. All twenty runs were valid.

| | Old | New |
|---|---|---|
| Violations | One, of 507 ms, in the first run | None |
| Longest wait for a disk in each run, ms | 507, 191, 248, 301, 212, 300, 430, 309, 431, 418 | 390, 306, 385, 443, 290, 330, 183, 188, 421, 368 |
| Its median | 305 | 349 |
| The lab's longest sync in each run, ms | 65, 41, 63, 73, 22, 50, 67, 87, 198, 54 | 49, 48, 251, 99, 40, 64, 42, 37, 56, 57 |
| All had booted after, s | 28, 16, 27, 26, 15, 24, 25, 29, 31, 23 | 21, 22, 22, 21, 26, 27, 18, 22, 26, 29 |
| Written meanwhile, GB | 15.3 to 16.8 | 15.1 to 16.9 |

The new side had the longer wait in five pairs of ten, and writes the same bytes. **So no regression shows**, though ten pairs on another machine cannot rule out a small one.

**The waits belong to both the machine and Driftdesk.**

- The old run's long ones are the machine's. Its disk fell to an eighth of its rate, and the lab's one block took up to 2 s.
- The new runs' are [the open bug of boots on a shared disk](bugs/shared-disk-slows-under-boots.md). Cores were idle and the disk was full of the boots' own writes. In three of the four rows its rate had also fallen by 30 to 50%.
- The margin is Driftdesk's. Even where the lab's own sync never took 100 ms, a desktop waited 183 to 507 ms. Fifteen nodes each admit a boot, and none knows that it shares a disk. A small dip then passes 500 ms.

These runs do not say whether nodes with a disk each would have the waits.

## With turns at boots

Later bf041814, whose hosts [take turns at boots](boots-take-turns.md), ran three times on another fresh machine of that kind. The seeds were chosen beforehand, and no run was repeated or left out. There was no time for an old side, so **these runs are not paired** with any.
[performance.md](../docs/performance.md#the-rush-hour) has their main figures.

| Seed | 73101 | 73102 | 73103 |
|---|---|---|---|
| Goals of `score.py` that were missed | None | **8 violations** | None |
| Longest wait for a disk, ms | 289 | **811** | 281 |
| The lab's longest sync, ms | 152 | 392 | 197 |
| Seconds that the cores waited for the host | 24 | 6 | 25 |
| Regulars' p90, s | 2.36 | 1.44 | 1.49 |
| Slowest move, s | 39.3 | 26.2 | 26.9 |
| Freeze p99, ms | 144 | 146 | 160 |
| The daemons' CPU in all phases, s | 1,595 | 1,246 | 1,349 |

Only four of the eight violations were read. They are waits for a disk within a quarter of a second of each other, on two of downtown's nodes. No desktop boots there, so they were not waits of the first boots, which the three earlier runs all had.
By the clock they came roughly 100 s into the run, near the set-up's end. The disk was not sampled, so whose they are is not known.
Eleven of the twelve moves that were the regulars' four slowest of a run were analysts', of about 7 MB each.

## Not run

`northlake.toml` was not run. [A run takes about eight minutes](costs-of-version-5.md#the-whole-city), and there was no time for six.

## The days and the whole map

Each ran once with b1aef3a6's code and seed 63201, which was chosen before the first. The days ran at the same time, on eight cores each, and the map on all 32.
**All had their data on a tmpfs,** since the one disk could not be theirs alone. So none meets the goal of data on a disk, and they say nothing of waits for one.

| | On time, % (goal) | Violations | Longest freeze, ms | Other goals |
|---|---|---|---|---|
| day.toml | 97.3 (97.2) | 0 | 252 | Met |
| day-crowded.toml | 92.4 (92) | **4** | 236 | Met |
| northlake.toml | 100 | 0 | 177 | Met. A move took 0.34 s at the median and 1.2 s at p99 |

Both days pass by one move or less. The four violations are waits for a disk of 566 to 626 ms, within a quarter of a second of each other, at one site and half a minute into the set-up.
With no disk under them, the likely cause is a lack of cores. Tests were being compiled on other cores then, and I did not trace it.
