# The last profile of the data's path

## The problem

After [two passes](fast-path-account.md), only a return's CPU met its goal. This pass had no room for a new format or design, so it looked for local gains, and for the cause of each miss.
Profiles are `perf` on all daemons at 2d975de8, once each, on eight Xeon cores and a tmpfs at a load of about 50. Times are from ten EPYC cores of a machine that ran only these measurements.

## The results

`experiments/fast-link/moves.sh` ran for bd0bd81 and for the code of e4380fae in turn. Each cell is in the order of the runs.

| | bd0bd81 | Now | Goal |
|---|---|---|---|
| Drain of one, MB/s | 411, 614, 702 | **2,423, 2,895, 2,728** | 3,000 |
| Drain of eight | 795, 744, 756 | **1,223, 2,128, 2,431** | 3,000 |
| Its longest freeze, ms | 46, 37, 21 | 13, 13, 15 | No longer |
| First visit, MB/s | 266, 420, 444 | **1,144, 1,198, 1,171** | 1,500 |
| Its core-seconds a GB | 26.0, 19.8, 18.1 | **9.5, 9.1, 8.9** | 5 |
| Return, core-seconds | 11.3, 12.2, 11.1 | **2.54**, 2.38, 2.19 | 2.5 |
| Its freeze, ms | 8, 7, 9 | **12, 9, 10** | No longer |
| rush-hour.toml, seed 7106, core-seconds | Stopped after 430 s. An earlier run took 1,462 | **1,061** | 600 |
| `resting.sh`, MiB at the standby's site and its own | 37, 39 | **21, 26** | 18 |

The rush had 98.3% on time and **two** violations, of which the first was a wait of 530 ms for a disk during the set-up. Its CPU is no lower than before this pass.
day-crowded.toml with a fifth more commuters had not ended after 13 minutes, on a host that withheld about a core, and was stopped. So its last figure is still 82.0%, where the simulator now has 88.8.

Beside that run, `tools/versus -links fast` moved the office desktop on ten other cores. These are seconds, as the median of three with the least and the most.

| | First visit | Return | Drain | Its MB | Its freeze, ms |
|---|---|---|---|---|---|
| Driftdesk | 3.37 (3.28–4.03) | 0.73 (0.45–1.33) | 2.21 (1.95–2.40) | 35 | 127 |
| QEMU 10's multifd with zstd | 3.42 (2.64–4.49) | 3.09 (2.99–3.14) | 2.84 (2.67–2.84) | 404 | 69 |
| With TLS | 4.16 (3.89–4.52) | 3.63 (3.50–4.60) | 2.82 (2.27–3.34) | 1,526 | 90 |
| With neither | 1.22 (1.20–1.24) | 1.20 (1.20–1.24) | 0.71 (0.69–0.77) | 1,463 | 73 |

An earlier run, in which Driftdesk sent 304 MB, had 3.3 s against 1.6 with TLS. So that lead rests on the heir's copy, and perhaps on the machine.

### What was not traded

- In three drains of eight on a real disk (`bystanders.sh`), the longest of other desktops' 14,400 writes took 48 ms.
- A stand-in's first visit at `uplink_mbit = 100` sent 112,580,682 bytes, and bd0bd81 112,589,840. Through a token bucket of 100 Mbit/s that was declared as 10,000, a smaller one sent 70,641,706 against 70,636,342. Each ran once.

## Why each goal is missed

| Core-seconds | First visit, 3.2 GB | Drain of one, 2.1 GB | Of eight, 4.3 GB |
|---|---|---|---|
| SHA-256 | 4.8 | 2.0 | 8.2 |
| TLS and TCP | 5.1 | 0.9 | 1.9 |
| Writing files, and CRCs | 4.1 | 0.8 | 0.1 |
| Other copies | 2.7 | 0.6 | 3.2 |
| Reading files, and fingerprints | 1.6 | 0.7 | 1.2 |
| S2 | 1.0 | 0.5 | 1.9 |
| Making and freeing the guest's memory | 0.8 | 0.9 | 1.9 |
| Allocation and collection | 1.8 | 0.7 | 1.3 |
| Maps, trees, scheduling, and all else | 7.1 | 2.7 | 5.5 |
| All | 29.1 | 9.7 | 25.3 |

**A first visit** may take 2.15 s. Its first scan takes 0.3 and its sprints 0.16. Between them five writers put about 3.3 GB on one disk that takes 1.6 GB/s, so no saving of CPU would be enough on this machine.
Its CPU may be 16 core-seconds, and the first three rows are 14. Most of the second and third is the three replicas and four copies of memory that the promises need.

**A drain of one** may take 716 ms. Before this pass it took 60 to start a process, 490 to 600 to load the heir's copy, 90 to 110 to learn what that holds, and 140 to 170 for the rest.
Only the load uses all cores. Learning beside it would need a welcome that the receiver can take back, which [heirs-copy](heirs-copy.md) turned down.

**A drain of eight** is bound by cores. Ten allow 3.3 core-seconds a GB at the goal, and it takes 3.7 to 4.7. A third is SHA-256, since desktops that were never scanned are hashed at both ends. Another hash means another format.

**The rush** has no large part. This is a third of it, as in [resting-cost](resting-cost.md):

| Work | Core-seconds |
|---|---|
| Each of 21 nodes checking the base layer, which a whole rush does only as often | 51 |
| Messages: replication's lanes, Raft, pings and grants | 49 |
| Senders: scans, prices, encoding and TLS | 39 |
| Go's scheduler, its monitor, and growing stacks | 33 |
| Receivers | 30 |
| Standbys' stores, and heirs' copies | 24 |
| Desktops' writes, most of them at boot | 21 |
| The lab's reads of every disk | 17 |
| Reading whole memories | 12 |
| Indexing for splices | 11 |
| Garbage collection, and all else | 24 |
| All | 311 |

In the whole run, the set-up took 391 core-seconds, and 21 daemons at rest take about 110. That leaves 100 of the goal for 120 moves and all copying ahead, which take 560.

**A resting desktop** holds 11 to 12 MiB of hashes at each site, of which 6.9 are its disk's three replicas. Extents are 2.5 to 2.9, fingerprints 1, and the host's index of the standby 2.5.
That is 15 and 18 MiB before any partly empty span. Less needs hashes that stay on disk.

## What was tried

| Change | By itself | |
|---|---|---|
| A drain makes its huge pages 192 MiB ahead of the cores that fill them, which had stood idle meanwhile | 1,082, 2,723 and 2,946 MB/s, against 1,577, 2,495, 2,555 and 2,833. With the next row on both sides, 2,736 to 3,139 against 2,336 to 2,571 | Kept |
| Never giving huge pages up | No gain, as above | Left |
| Loading 32 pages at a time, and not 128 | 1,806 to 2,292 | Left |
| A store's index makes half as many map lookups, and adds to a group without laying it out again | `BenchmarkOpen` took 17, 18 and 21 ms, against 22, 20 and 24. That work is 2% of a rush | Kept |
| A descent copies its answer once | Not timed alone. It was about 10 ms of a drain | Kept |
| [The ledger lets go of answered proposals](bugs/ledger-keeps-last-sender.md) | 2.5 MiB for each node whose last proposal was the move of a desktop of 512 MiB | Kept |
| No [hush](hush.md), in a drain of eight | 1,937, 2,046 and 2,061 MB/s with freezes of 22 to 29 ms, against 1,368, 2,050 and 2,290 with 15 to 21 | Left |
| Eight moves at once, and not four | 1,758, 1,876 and 2,014, against 1,635, 1,779 and 1,837. Freezes were up to 26 ms, against 19 | Left |
| A first visit stores the source's standby afterwards | 1,164 to 1,273, against 1,116 and 1,143, and 574 on a cold machine. The sender's CPU rose by a tenth, and neither goal would be met | Left |
| Touching 32 buckets of the mirror's index before searching any | 50 to 68 ms to index 2 GiB, against 78 to 88 | Left: 26 ms for reads that only trick the compiler |

I had believed that the hush slowed the drain of eight. Taking turns within one cluster showed no such cost. A build's first drain of eight on a machine is often its slowest by far, probably because that memory has never been touched.

## The rest of what users wait for

`waits.sh` ran on one real disk, with drains on ten other cores. The large image has 1.4 GB of data. The first run of the earlier build was cut short.

| Seconds | 7e7c054b | After |
|---|---|---|
| Import 4 MiB | 0.25–0.49 | 0.24–0.31 |
| Import the image | 11.3, 8.0, 8.1 | 7.0, 6.2, 7.0 |
| Export a desktop on it | 3.7, 3.4, 4.0 | 5.6, 3.0, 3.5 |
| Export 4 MiB, and an overlay of 1 GiB | 0.06, 2.8–3.1 | 0.05, 2.4–2.9 |
| Create and boot, 64 MiB or 1 GiB | 0.19–0.27 | 0.18–0.27 |
| Create 100, which are paced | 5.9–6.1 | 6.0–6.1 |
| Restart a daemon, and refill nine tenths of its lost replica | 1.7–2.0 | 1.7–1.9 |
| List 3 desktops, or 102 | 0.16–0.23 | 0.18–0.22 |

The import was the worst. A peer read each block of its empty file by itself, and then hashed and wrote each chunk on the goroutine that received it. It now checks chunks side by side, and an awaited check of a layer takes idle cores.
Those were measured as one. I expected half the time and got 14% off. Three synced copies share that disk, and the peers begin only once the upload has ended.
An export now reads the image in runs and not by single blocks, but shows no gain beyond the noise.
