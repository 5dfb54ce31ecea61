# Figures from earlier builds

These stood in `docs/performance.md`, and describe builds that have since been replaced. Most are from 53778b1 or before, whose policy refreshed the standby that lacked most and gave moves no due time.
They still show what each part contributes, and what separate machines found. One is known to be wrong for 5ede9da: at double the churn that build had 76% on time, and not 92%.
It also had 97.3% in a later whole rush on separate machines, where the run below has 63%. **Large** machines have 32 cores, and **small** ones 8.

## The rush hour

rush-hour.toml, on an otherwise idle large machine. It needs about 24 GB of memory and 35 GB of disk. A lab second stands for 32, so a move is on time within 28 s.
The baseline and commit 53778b1 ran in turn.

| | Seed 1 | Seed 2 | Seed 3 | Goal | Baseline, seeds 1, 2, 3 |
|---|---|---|---|---|---|
| On time | 99.17% | 98.33% | 100% | 98% | 0% |
| Regulars, p50 | 0.58 s | 0.67 s | 0.58 s | 1 s | none arrives |
| Regulars, p99 | 1.69 s | **3.90 s** | 2.49 s | 3.75 s | |
| Slowest move | 30.0 s | **51.4 s** | 26.9 s | 50 s | |
| Freeze, p99 | 157 ms | 140 ms | 147 ms | 200 ms | |
| Desktops' speed, p1 | 100% | 100% | 100% | 90% | 100% |
| Violations | **9** | 0 | **68** | 0 | 6, 72, 0 |
| The longest wait for a disk | **781 ms** | 320 ms | **2,988 ms** | 500 ms | 597, 1,880, 272 ms |
| The machine's own longest sync | 327 ms | 65 ms | 1,249 ms | | 242, 1,149, 114 ms |

The medians meet every time goal. Seed 2's three first visits are large and come at once, and its morning needs 47 s of the link.
The violations that were read, three of each run, are waits for a disk in the unshaped set-up, when all the lab's nodes write 35 GB to one disk. They come with that disk's slow syncs, on the baseline too. No write was lost, and no freeze passed 168 ms.

![The share of moves that have arrived, against time](arrivals.svg)

The curves, and the next two tables, are from builds that lack today's [handling of a crowded link](../docs/moves.md#the-schedule).

### Where the link becomes too small

These are the same rush hour with every size and link halved, on small machines, which leaves its times as they are. Incompressible content is at a quarter.
Each cell is the median of seeds 1 to 3, with the worst in brackets. "Never" is a move that had not arrived after 90 s.

```sh
experiments/sweep/sweep.py write DIR 0.5    # then run each, and: sweep.py table REPORT...
```

| | On time, % | Regulars p50, s | Regulars p99, s | Slowest, s |
|---|---|---|---|---|
| As it is | 99.2 (98.3) | 0.72 (0.85) | 2.8 (4.9) | 30 (52) |
| Half the churn | 99.2 (98.3) | 0.91 (1.1) | 2.9 (4.3) | 30 (47) |
| Double the churn | 92.5 (92.5) | 2.8 (3.2) | 58 (61) | 66 (66) |
| Triple the churn | 76.7 (76.7) | 6.2 (8.7) | never | never |
| No first visits | 100 (100) | 0.75 (0.91) | 1.8 (2.4) | 2.4 (2.5) |
| 20% first visits | 92.3 (89.7) | 0.79 (1.2) | 3.4 (4.5) | never |
| Incompressible content | 80.7 (80.0) | 5.8 (6.9) | never | never |
| Screens of 1,000 kbit/s | 99.2 (97.5) | 1.4 (1.6) | 5.2 (6.2) | 32 (55) |

The workday gives first. Refreshing every home standby takes 82% of downtown's uplink at the usual churn, so the link is full at about 1.2 times that, and 97% on time is lost before double.
A morning has room for about one first visit in twenty. More of them are late themselves, and hardly delay the regulars.
One run each at double and triple churn had waits of 0.5 to 1 s for a disk, while the machine's own syncs took 750 ms.

With screens at full size, on a large machine, seed 1 met every goal: 99.17% on time, regulars' p50 0.54 s and p99 2.48 s, the slowest move 31 s, and a freeze p99 of 152 ms.
Waiting users got 936 of their 1,000 kbit/s, with a round trip of 57 ms at p50 and 116 ms at p99. A run on seed 3's busy host had the same times, and **104** violations like that seed's.

### What each part contributes

The same, with one part taken away by a patch from `experiments/variants`, beside a control of the same build. A desktop that missed the morning makes no evening move.

| | On time, % | Regulars p50, s | Regulars p99, s | Freeze p99, ms |
|---|---|---|---|---|
| All parts | 99.2 (98.3) | 0.93 (0.96) | 4.6 (6.3) | 153 (168) |
| No encoding | 70.1 (70.1) | 4.4 (7.2) | never | 174 (175) |
| No standbys | 12.3 (10.7) | never | never | 102 (117) |
| Standbys, but no copying ahead | 53.3 (50.0) | 24 (26) | 79 (81) | 145 (166) |
| No schedule | 99.2 (97.5) | 2.2 (2.6) | 13 (16) | 247 (273) |

The cutover's part shows in freeze.toml. In one run of each, the freeze's p50 and p99 were 153 and 240 ms with it, and 201 and 298 ms with the last delta on the ordinary stream, where 24 of 240 moves paused twice or more.

## The whole rush, on one machine

rush-hour.toml is too short for a queue to build. whole-rush.toml has all 525 of a downtown site's commuters, on the same clock, and this model of it fits a large machine:

```sh
experiments/sweep/sweep.py whole whole.toml 0.5    # then run it: 48 minutes, and about 50 GB of memory
```

Every size and link is halved, which leaves the times as they are. Regulars boot with zeros, which a return would not send anyway, and write as usual from the night on.
This is one run, of seed 1, with other scenarios beside its night.

| | Morning | Evening | Both | Goal |
|---|---|---|---|---|
| On time | 95.2% | 100% | 97.6% | 97% |
| Regulars on time | all 499 | all 499 | | |
| Regulars: p50, p99, slowest | 1.6, 17, 26 s | 2.0, 17, 21 s | | |
| First visits on time | 1 of 26 | | | |
| Cancelled at the deadline of 300 s | 1 | 0 | | |
| Freeze: p50, p99, longest | | | 77, 109, 127 ms | 500 ms |
| Violations | 0 | 0 | **4** outside them | 0 |

There is no slack. The first visits alone need more than the whole morning's link, and the workday's copying ahead fills 99% of it.
The violations are waits for a disk of 508 to 649 ms: three while all 525 desktops wrote a day's churn at once, and one while another scenario filled the same disk. All 590,300 acknowledged writes were read back.

## Separate machines

These runs use [`lab drive`](../docs/dev/scenarios.md#a-cluster-of-your-own), on clusters made with `init` and `join`, at an MTU of 1,500. Three home sites share one path to downtown: 100 Mbit/s each way, 40 ms, 2 ms of jitter and 0.2% loss.
Each node is a virtual machine with 3 or 4 EPYC cores, 4 GiB a core, and ext4 on a loop device. The machines share their hosts, and their network is a tunnel that uses their own cores.
The path's rate is divided among the machines that are sending, each with its own queue. Each figure is one run.
**These builds lack today's handling of a [crowded link](link-scheduler.md#a-backlog-used-little-over-half-of-the-link):** its order, its lanes (but for one row) and its smaller sprints. Today's has not run a rush on separate machines.

In no run was a write lost, a desktop run twice or a cutover's state different. The violations are all waits of over 500 ms.

### The whole rush

whole-rush.toml: 525 commuters, on 15 four-core nodes at each end. It took 58 minutes.

| | Morning | Evening | Both | Goal |
|---|---|---|---|---|
| On time | 57% | 69% | **63%** | 97% |
| Regulars, p50 | 20 s | 15 s | | |
| First visits on time | 1 of 26 | | | |
| Cancelled at the deadline of 300 s | 5 | 4 | 9 | |
| The last move ended, in a rush of 225 s | 497 s | 523 s | | |
| Freeze: p50, p99, longest | | | 82, 133, 173 ms | 500 ms |

The morning had over 4.5 GB to send, where the link can carry 2.7 GB in 225 s. Regulars alone needed two thirds of that, and a queue of them used under two thirds of the link.
The workday's copying ahead ran at 8.1 MB/s, and left about 3 GB to the evening.

All 1,262,438 acknowledged writes were read back. There were **643** violations, and none in a rush. The unshaped set-up had one freeze of **574 ms** and 630 waits for a disk of up to 1.6 s,
628 of them on one machine whose cores were full. Twelve more, of up to 724 ms, came while all the desktops wrote a day's churn at once.

### One link's capacity

capacity.toml: 130 commuters with none on a first visit, on 5 four-core nodes downtown and 9 three-core ones at home. The days at 650 and 780 are a second run, with those lengths put in the file.

| True moves an hour | Rush | On time, both rushes | The last move ended: morning, evening | Longest freeze |
|---|---|---|---|---|
| 520 | 28 s | 99.6% | 52, 50 s | 274 ms |
| 650 | 22.5 s | 98.1% | 50, 51 s | 249 ms |
| 780 | 18.8 s | 93.1% | 50, 50 s | 209 ms |
| 1,040 | 14 s | 83.8% | 52, 57 s | **577 ms** |
| 2,080 | 7 s | 66.5% | 60, 58 s | 412 ms |
| All at once | | 57.7% | 65, 59 s | 397 ms |
| All at once, on 200 Mbit/s | | 92.3% | 35, 31 s | 274 ms |
| 520, with lanes: one morning | 28 s | 100% | 45 s | 252 ms |

So 95% are on time up to **650** an hour, against a goal of 520. That is a burst of 130, which may finish 15 true minutes after its last request.
The link clears them in about 50 s however they come, so the rate that it can keep up is only about **290** an hour, or 320 with lanes.

The days at 520 to 780 had no violation. The faster ones had **7**: that freeze, and six waits of up to 590 ms, for a disk or by a user. At 200 Mbit/s there were **19** such waits, of up to 1.2 s for a disk and 3 s for a user.
The first run's set-up had two more.

### Faults at peak load

peak-faults.toml: 130 commuters in eleven rushes, on 12 three-core nodes at each end, with `failover_after = "3s"`. In eleven minutes there were:

- six power cuts that discard unsynced writes: four of a node, one of a home site and one of all downtown;
- two machines destroyed, expelled, and replaced with `join`;
- six partitions of 5 to 20 s: four of a site, one of them one-way, and two of a node;
- clocks stepped on six machines, by up to an hour either way, and later back. The checker was not told of these.

| | Measured | Goal |
|---|---|---|
| Moves that arrived | all 1,430, and 91% on time | 98% |
| Acknowledged writes read back | all 342,807 | all |
| Longest freeze | 273 ms | 500 ms |
| Longest outage after an owner's fault, of 103 | 6.5 s | |
| Violations | **18** | 0 |

All 18 are waits for a disk of at most 600 ms: 17 while the set-up booted the desktops, and one while a site rebooted its own after a power cut.
A desktop that has rebooted must send all its memory again, so the rush after downtown's power cut took minutes.

## Other scenarios

| Scenario | Machine | Figure | Seed 1, or seeds 1, 2, 3 | Goal |
|---|---|---|---|---|
| first-move.toml | large, runs overlapping | slowest move | 12.8, 13.3, 12.9 s | 90 s |
| thirty.toml | large, runs overlapping | median move | 147 s | 170 s |
| | | last move | 352 s | 395 s |
| | | runaway refused after | 5.3 s | 10 s |
| freeze.toml | large, runs overlapping | arrived | all 240 | all |
| | | freeze, p50 | 142, 147, 147 ms | 170 ms |
| | | freeze, p99 | 192, 198, 192 ms | 250 ms |
| real-desktop.toml | large, runs overlapping | first visit | 13.1, 13.4, 13.8 s | 14 s |
| | | sent | 137, 139, 139 MB | 150 MB |
| | | slowest return | 1.09, 1.40, 1.35 s | 1.5 s |
| true-size.toml | large, runs overlapping | first visit | 328 s | 360 s |
| | | stale return | 39.5 s | 45 s |
| | | fresh return | 1.11 s | 3 s |
| | | longest freeze | 148 ms | 250 ms |
| northlake.toml, where small desktops share a process on each node | large | arrived | all 3,000 | 99.9% |
| | | move, p50 | 0.45 s | 1 s |
| | | move, p99 | 1.16 s | 8 s |
| | | freeze, p99 | 99 ms | 250 ms |
| | | busiest idle link | 0.21% | 1% |
| | | longest outage after a node's death | 5.1 s | 7 s |

freeze.toml needs spare cores: at a load average of 90, these seeds had a p50 of up to **187** ms, a p99 of up to **294**, and moves of up to **15** s. thirty.toml needs 30 GB of free disk, or its runaway is refused for lack of room instead.

true-size.toml takes 8 minutes. What a return sends does not grow with unchanged memory or disk, but **the freeze does**, slightly: the kernel's search for written pages takes 4 to 9 ms for 8 GiB.
northlake.toml takes 6 minutes, and keeps about 20 cores busy. Each of its 12,000 desktops has its own lease, memory and disk.

| faults.toml, large machine, runs overlapping | Seed 1, at 53778b1 | Seeds 1 to 5, at b8f5513 | Goal |
|---|---|---|---|
| Violations, in 34 faults a run | **23** | 0 | 0 |
| Arrived | 100% | 100% | 98% |
| Longest freeze | 253 ms | 275 to 372 ms | 500 ms |
| Longest outage after an owner's fault | 5.7 s | 5.6 to 6.1 s | 7 s |

All 23 are waits for a disk of up to 1.1 s, at one instant, four seconds after two other runs began their set-ups on the same disk. Its own longest sync was 290 ms. No write was lost.

The soak, which [the audit](../tools/audit/README.md) has since replaced, ran for an hour at commit 53778b1, on eight cores of a large machine: 4,488 moves, 331 faults with 18 power cuts, 602,177 requests and 152,201 disk writes, with no violation.
The freeze's p99 was 170 ms, and one cutover was in doubt for 1.7 s. The daemons' memory, descriptors and disk use were level from the first ten minutes.

## A machine with too much to do

Each run had a small machine to itself. These scenarios use nearly all of its cores, and its speed varies with its host's other guests, so **the results vary more by machine than by seed**.

| Scenario | Commit | Result | Goal |
|---|---|---|---|
| stampede.toml | 700dd54, three runs | **1, 8 and 23** violations. Two had all 1,500 arrived within 116 s, and in the third **142 were late** | 0, and 180 s |
| | Shortly before bd251db, seed 3 | All goals met: 0 violations, and all arrived within 109 s | |
| | Shortly before 403f9b7, seeds 1, 2 | All goals met, within 107 and 104 s | |
| faults.toml | Shortly before 700dd54, seeds 1, 2, 3 | All goals met, with 0 violations | |
| rush-hour.toml at half its sizes and rates | 700dd54, seeds 1, 2, 3 | 0 violations | 0 |
| | | Regulars' p50 of **2.9, 12.5 and 2.2 s** | 1 s |
| Its morning alone, on two slow machines | Before 5f07995, with loads unpaced | 0 and **13** violations, and **90% and 57%** on time | 0, and 98% |
| experiments/crowd/screens.toml, on two cores | 4f8c45f, two runs | All 18 arrived within 19 s, with no reboot, but users waited too long **7 and 12** times | 0 |

The stampede's violations are nearly all waits for a disk of 0.5 to 0.8 s. In the half-size rush, the cores are what holds the moves back.

## Faults, before a late daemon was boosted

Each run had a small machine to itself, and is of a commit from 673b69c to e58fb9a.

| Scenario | Figure | Result, by seed | Goal |
|---|---|---|---|
| rush-wiped.toml | On time | 99.2%, 98.3%, 99.2% | 98% |
| | The morning's traffic | 281, 308, 251 MB | 340 MB |
| rush-killed.toml | On time | 98.3%, **96.7%**, **69.2%** | 98% |
| | The morning's traffic | 302, 331, 301 MB | 360 MB |
| faults.toml | Violations | 0, 0, 0 | 0 |
| | Longest freeze | 283, 335, 346 ms | 500 ms |
| stampede.toml | Arrived, of 1,500 | All, with seed 1 | All |
| | Violations | **8** | 0 |

These two faults were real, on seven 2-core machines, at b393cc0 and b37e7d2. [bad-ports](bad-ports.md) says what was done about them.

| Fault | Alarm after | Waits over 500 ms | Slowest move |
|---|---|---|---|
| One port loses 30% of what it sends, for 110 s | 5 s | **15**, of up to 0.9 s, all on that node | 4.6 s |
| One port at 5 Mbit/s with 150 ms of delay, for 95 s | 4 s | **28**, of up to 2.7 s, and a freeze of **662 ms**, all on that node | Three moves off that node took **63 to 83 s**, and one of them was **refused** |

## A real desktop's refreshes, at fixed times

The command is as it was at commit 8a966ab.

The recorder's `day` with seed 1, in 4 GiB, was 24 minutes long, with every task at least twice and the last three minutes idle. `go run ./experiments/refresh -trace DIR -from 12m` refreshes a standby of it
every two minutes, holding no page back, and encodes and decodes each batch. The coder was tuned on the first half. CPU is from a busy large machine.

| Level | First half, MB | Second half, MB | CPU to encode the second half |
|---|---|---|---|
| Good, with no splices from the disk, as in the last release | 162.5 | 118.2 | 5.5 s |
| Good | 138.0 | 111.8 | 5.9 s |
| Best | 126.0 | 100.8 | 43 s |
| Dense | 99.5 | 82.0 | 234 s |

So the second half costs 31% less than at the last release's Good, which meets the goal of 30%, and **23%** less than at its Best, which was 107.0 MB. The same pages at the same splices are **27%** smaller than at Good.
A second day, of 6 minutes in 2 GiB with seed 2, went from 55.1 MB to 37.0: 33% less, or **26%** less than at Best.
These are sizes of batches, and not a cluster's traffic over a day, which has not been measured on this recording.

## Against QEMU, before the last release

| Link | Move | By | Time, s | On the wire, MB | Freeze, ms |
|---|---|---|---|---|---|
| 20 ms | First visit | Driftdesk | 12.8 (11.2 to 13.0) | 147 (128 to 149) | 117 (105 to 127) |
| | | QEMU | 36.2 (35.9 to 36.2) | 440 (434 to 442) | 266 (234 to 271) |
| | Return | Driftdesk | 0.70 (0.61 to 0.71) | 4.0 (3.1 to 4.2) | 109 (109 to 114) |
| | | QEMU | 31.2 (31.2 to 32.8) | 378 (371 to 391) | 254 (176 to 271) |
| | 20 more in a row | Driftdesk | 0.46 (0.37 to 2.8) | 1.0 (0.4 to 23) | 111 (101 to 121) |
| 80 ms, 1% loss | First visit | Driftdesk | 14.7 (12.8 to 15.4) | 146 (128 to 147) | 187 (186 to 219) |
| | | QEMU | 43.5 (39.4 to 49.0) | 468 (445 to 471) | 735 (636 to 1,617) |
| | Return | Driftdesk | 1.04 (0.82 to 1.16) | 3.5 (3.5 to 3.8) | 192 (191 to 203) |
| | | QEMU | 36.9 (34.4 to 38.8) | 393 (390 to 411) | 832 (452 to 2,705) |
| | 20 more in a row | Driftdesk | 1.14 (0.66 to 11.2) | 1.5 (0.7 to 23) | 204 (195 to 239) |

## The day files, before their cost was cut

| On time, % | Small machines: seeds 1, 2, 3 | Their violations | Simulated | Goal |
|---|---|---|---|---|
| day.toml | 97.3, 97.3, 97.7 | 0 | 97.7 | 97.2 |
| day-crowded.toml | **91.8** and **48.6** for seed 1, **59.8** for seed 2 | 0, **12**, **5** | 93.9 | 92 |
| day-churned.toml | **76.0**, 77.0, **74.8** | **6**, 0, **5** | 82.4 | 77 |
| day-lifelike.toml | **88.2, 70.6, 46.2** | 0, 0, **1** | 95.8 | 95 |

Each run is of commit e58fb9a, on a machine of its own. On the large machine, day-crowded.toml met every goal with seed 1: 93.3% on time, no violation, and no freeze over 125 ms. That is one run, of 156f566.

These files fill a small machine's cores, and those machines' speed varies by the minute. Moves are then late although the link has room, so the results differ more by machine than by seed.
The violations that were read are waits for a disk of 0.5 to 0.7 s.

On small machines the last release had 16.5%, 28.9% and 11.4% on time in day-crowded.toml, with 1,372 to 6,536 violations. Where its cores sufficed it had 59.3%.
On the machine that gave it 16.5%, the next two runs were of 495cd3d and e58fb9a with the same seed, and had 77.1% and 91.8%.

## The rush hour, with the set-up unpaced

eda56c4 took turns with 5ede9da on a quiet large machine, in the few commits for which the lab did not pace its set-up. Both had 99.2%, 98.3% and 100% on time with seeds 1 to 3.
eda56c4 had 24 violations with seed 1, and 5ede9da had 5 with seed 2. Those that I read were waits for a disk, of up to 2.1 s, in the first minute of the run. With seed 2, regulars' p99 was 6.9 s against 3.5.

## Figures that later changes have outdated

"The last release" below is commit 5ede9da. On the large machine it took 3.4 cores for the recorded desktop's first visit, and kept 10 to 11% of its memory.

### A whole site over eleven days

Under bd0bd81's policy, over eleven days with seed 1 and at 1.25 times the commuters, no regular is late on the same trip for the whole first working week, and every day has at least 96.1% on time.
At 1.5 times, 44 heavy users are late on the same trip for the first seven days, and each has had a turn by the eleventh. The days with those turns have 90.8% to 92.4%.

### day-crowded.toml

The last release ran day-crowded.toml on the same three machines, with the same seeds, just before the runs above. It had **37.6%, 52.1% and 51.2%** on time, with 2,557, 73 and 51 violations.

### The rush hour

The last release and commit 427c629 took turns on a large machine that ran nothing else. Each cell has seeds 1, 2 and 3.

| | 427c629 | The last release | Goal |
|---|---|---|---|
| On time | 99.2%, 98.3%, 100% | The same | 98% |
| Regulars' moves, p50 | 0.59, 0.76, 0.73 s | 0.48, 0.73, 0.62 s | 1 s |
| Regulars' moves, p99 | 2.8, **5.9**, 2.7 s | 1.6, **5.1**, 2.0 s | 3.75 s |
| Slowest move | 29.3, 49.9, 25.8 s | 30.2, **51.9**, 26.8 s | 50 s |
| Freeze, p99 | 144, 141, 140 ms | 161, 142, 152 ms | 200 ms |
| Violations | 0, 0, 0 | 0, 0, **1** | 0 |
| CPU for the whole run, lab included | 2,938, 2,653, 2,615 s | 4,164, 3,966, 3,493 s | |

So at a load that the link can carry, regulars wait a little longer than they did.

The lab now creates all desktops at once. Commit a2ef884 played seeds 7104, 7105 and 7106 that way, once each, on an idle machine of 32 cores. None had a violation, and the longest waits for a disk were 310, 243 and 395 ms.
Every goal was met but one: the regulars' p99 was 2.2, 2.3 and **9.7** s.
It also played `northlake.toml` once, on a machine whose host was busy. That met its other goals, but had **703** violations, and a wait for a disk of 2.7 s. The cause is not known. [The journal](crowd-of-creates.md) has the rest.

### Faults at peak load, on separate machines

`peak-faults.toml` ran once over a path of the same kind, at commit 427c629 and with seed 1. Downtown had five machines of four cores. There were two home sites instead of the file's three, each with four machines of two cores.
These faults came in the first four of its eleven rushes:

- Four power cuts discarded unsynced writes. Three hit one node each, of which one came back with an empty disk, and the fourth hit all of downtown.
- Five partitions of 8 to 20 s cut off a node or a site. One of them was one-way.
- Four machines' clocks were stepped by an hour, forward or back, and restored five minutes later. The checker was not told of these.

| | Result | Goal |
|---|---|---|
| Moves that arrived | All 1,430, and 98.3% on time | 98% arrive |
| Acknowledged writes read back | All 354,996 | All |
| Longest freeze | 286 ms | 500 ms |
| Longest outage after one node's fault | 5.4 s | |
| Longest outage after downtown's power cut of 17 s | 20.9 s | |
| Violations | **214** | 0 |

All the violations are waits for a disk, of up to 1.9 s, while the two-core machines first booted the desktops. None came in a rush or with a fault.

### Other scenarios

The recorded desktop's first visit depends on that load. The last release took 23.0 s beside the second run, and at calmer times both builds took 13.3 to 15.3 s.
In the same cut of capacity.toml, on the other small machine, the last release had 97.7% on time and three violations.

### The forecast

Each row is one run on an 8-core machine, with forecasts made 120, 180 and 210 s into a workday of 225.

| Scenario | Run | Forecasts, % on time | What came |
|---|---|---|---|
| day.toml | Seed 1, an earlier policy, replayed | 96.9, 97.7, 96.2 | 96.9 |
| day-crowded.toml | Seed 1, an earlier policy, replayed | 83.3, 84.6, 87.0 | 80.5 |
| day.toml | Seed 2, commit 0d59eaa with the forecast | 98.4, 98.4, 98.4 | 57.3 |
| day-crowded.toml | Seed 2, commit 0d59eaa with the forecast | 100, 100, 100 | 17.1 |

The measure of churn was chosen on the first two. In the last two, moves were late while the link had room, which a model of links cannot foresee. The forecast also [expects such moves to be late again](../docs/rush.md#the-forecast), and has not been measured with that.

### QEMU's other settings

QEMU's other settings follow, each named by `-contenders`, with the least and the most of first visits and returns together. They are from an earlier run, and all but the first ran on a busy machine, with shorter stays.

| Setting | Link | Moves | Time, s | On the wire, MB | Freeze, ms |
|---|---|---|---|---|---|
| `short-pause` | 20 ms | 6 | 36 to 59 | 430 to 705 | 134 to 177 |
| | 80 ms | 6 | 35 to 70 | 388 to 533 | 442 to 4,645 |
| `multifd-zstd`, untuned | 20 ms | 4 | 37 to 45 | 452 to 520 | 365 to 4,487 |
| | 80 ms | 4 | 42 to 58 | 465 to 664 | 887 to 1,357 |
| `xbzrle`, with auto-converge | 20 ms | 6 | 153 to 161 | 1,885 to 1,988 | 218 to 379 |
| | 80 ms | 6 | 159 to 167 | 1,912 to 2,005 | 388 to 833 |
| `postcopy` | 20 ms | 2 | 21 to 27, and done after 128 | 1,564 to 1,580 | 19,207 to 21,548 |

### The disk

Each cell is mean latency over qemu-nbd's, from medians of three turns, for random and compressible data.

| | A guest's socket: depth 1 | Depth 32 | `disk serve`: depth 1 | Depth 32 | Goal |
|---|---|---|---|---|---|
| Read 4 KiB | 0.52 to 0.64 | 0.34 to 0.45 | **2.2 to 2.3** | 0.84 to **1.10** | 1 |
| Read 1 MiB | 0.46 to 0.75 | 0.47 to 0.61 | **2.0 to 2.3** | **2.1 to 2.5** | 1 |
| Write 4 KiB | 1.8 to 1.9 | 0.26 to 0.29 | **2.5 to 2.6** | 0.36 to 0.39 | 2 |
| Write 1 MiB | 1.98 to **2.07** | 1.1 to 1.4 | **2.8** | 1.5 to 1.7 | 2 |

`disk serve` adds a second hop, over TLS. During a move, p99 is 1.2 to 1.4 times the usual in the median of five moves, against a goal of 2, and **3 to 6 times** in the worst.

### Scenarios that have not been run since cf2d4c0

These are runs of seed 1 at commit 9d1f8f6, except that true-size.toml is of 5dac5f0 with one later commit. All but the first and the last ran on the large machine while other work kept it at a load of 20 to over 100,
and with their data on a tmpfs, which score.py does not accept. None of those had a violation.

| Scenario | Figure | Result | Goal |
|---|---|---|---|
| first-move.toml, on two small machines | Slowest move | 12.6, 12.5 s | 90 s |
| thirty.toml | Median and last move | 150 and 347 s | 170 and 395 s |
| | Runaway refused after | 5.4 s | 10 s |
| true-size.toml | First visit | 330 s | 360 s |
| | Stale and fresh return | 43.7 and 2.1 s | 45 and 3 s |
| | Longest freeze | 169 ms | 250 ms |
| real-desktop.toml, two runs | First visit | **16.2, 21.3** s | 14 s |
| | Slowest return | **1.6**, 1.2 s | 1.5 s |
| northlake.toml | Arrived | All 3,000 | 99.9% |
| | Move, p50 and p99 | 0.31 and 1.1 s | 1 and 8 s |
| | Freeze, p99 | 98 ms | 250 ms |
| | Busiest idle link | 0.21% | 1% |
| | Longest outage after a node's death | 5.2 s | 7 s |
| capacity.toml's first day, with sizes and links at an eighth, on a small machine | On time, at 520 moves an hour | 100% | 95% |
| | Violations | **1**: a user waited 515 ms | 0 |

### Capped disks and bad ports

The desktops of sick-disks.toml ran with `lab drive` on seven 2-core virtual machines, on a LAN with no shaping, where a move usually takes 0.4 s. Each fault was tried once. The first row is from b393cc0, and the others from b37e7d2.

| Fault | Alarm after | Waits over 500 ms | Slowest move |
|---|---|---|---|
| One disk capped at 10 operations a second, for 105 s | 2 s, and drained after 32 | None | 6.4 s |
| One daemon is stopped for four fifths of the time, for 30 s | 4 s | None | 5.5 s |
| Every disk capped at 60 operations a second, for 76 s | 10 s, and no node was drained or avoided | **1,842**, of up to 3.9 s, on every node | **78 s**, until the cap ended |

Bad ports were tried on the large machine, while other work loaded it, with a shaper on what one of the lab's nodes sends. Each is one run with seed 1, of the code that became f2020ac. [The journal](bad-ports.md) has the method.

| Fault | Waits over 500 ms | Moves |
|---|---|---|
| The port loses 30%, for 50 s | None | The slowest took 5.3 s |
| The port has 5 Mbit/s and 150 ms of delay | **10**, of up to 2.8 s. Nine came in the first four seconds, while it was being noticed | The five off that node took 4 to 14 s, and none was refused |

### A real desktop's refreshes, against 5ede9da

These are of commit 3e09e85, by [the manual's method](../docs/performance.md#a-real-desktops-refreshes).

| | Measured | Goal |
|---|---|---|
| A commuter's day on an idle link, against the last release's | 42% straight from work, and 38% after the idle time | half |
| Its move, against the last release's | **14% larger** straight from work, and 43% smaller after the idle time | no slower |
| That day, over a single move | **1.33** and **1.21** | 1.2 |
| The same pages, refreshed every 14 minutes, against the last release's usual level | 30% smaller, and **23%** against its best level | 30% |
| A standby that is unchanged or waiting: all traffic on the link for five minutes, shared among eight | 76 to 78 bytes a second | 100 |
| Commuters of `recorded-day.toml` that one link serves at 97% on time, simulated, with seeds 1 to 3 | 620, where the last release's policy manages 580 and not 620 | |

## The whole rush at c663966

`whole-rush.toml` ran once with [`lab drive`](../docs/dev/scenarios.md#a-cluster-of-your-own), at commit c663966 and with seed 1. Each end had 14 virtual machines with four cores and a disk of 22 GB.
One shared path had 100 Mbit/s, 40 ms, 2 ms of jitter, 0.2% loss and an MTU of 1,500. The machines share their hosts, and their network is a tunnel that uses their own cores.
The nodes had `failover_after = "3s"`, and the four of the smallest home site had `memory = "17GiB"`.

| | Morning | Evening | Both | Goal |
|---|---|---|---|---|
| On time | 96.2% | 100% | **98.095%**, or 1,030 of 1,050 | 98.1% |
| Regulars on time, of 499 | 499 | 499 | | |
| First visits on time, of 26 | **6** | | | 7 |
| Regulars' wait, p50 and longest | 1.6 and 10.7 s | 0.9 and 21.5 s | | 28.1 s |
| Freeze, p50 and longest | 78 and 124 ms | 77 and 159 ms | | 500 ms |
| Violations | 0 | 0 | **110**, in the set-up | 0 |

Every move arrived, all 1,214,906 acknowledged writes were read back, and no standby was evicted.
The violations are waits for a disk of 0.5 to 0.9 s as the desktops first booted, at the smallest home site. That commit did not [pace boots](../docs/overload.md).

## Runs of releases 1 to 5, in full

These passages were taken from the manual for release 6.

### A day, on real processes

The four day files are a quarter of that site, at a 64th of its desktops' size and 128 times its speed. So a move is on time within 7 s, and one machine runs 15 nodes and up to 164 desktops.

Each run is of commit 427c629, on a small machine of its own. None had a violation, and the longest freeze was 262 ms.

| On time, % | Seeds 1, 2, 3 | Simulated | Goal | Bound |
|---|---|---|---|---|
| day.toml | 97.7, 97.7, 97.7 | 97.7 | 97.2 | 98.5 |
| day-crowded.toml | 93.6, 93.6, 93.3 | 93.9 | 92 | 95.8 |
| day-churned.toml | 80.9, 80.5, 82.1 | 82.4 | 77 | 86.4 |
| day-lifelike.toml | **85.9**, 96.6, 96.6 | 95.8 | 95 | |

The one miss was not traced.

Two variants of day-crowded.toml, to which nothing was tuned, each ran once with seed 5 and had no violation.

| Variant | On time, % | Simulated |
|---|---|---|
| Twice the round trip (80 ms), and five times the loss (1%) | 92.4 | 93.0 |
| A fifth more commuters, which is 1.5 times the assumed load | **79.6** | 89.3 |

A day file takes most of a small machine at the height of a rush, and the results fall quickly with less CPU. [The journal](rush-cost.md) says what the cores are spent on.

### The whole rush, on separate machines

`whole-rush.toml` ran once with [`lab drive`](../docs/dev/scenarios.md#a-cluster-of-your-own), at commit 7abad894 and with seed 59001. Each end had 15 virtual machines with four cores and a disk of 22 GB, and `failover_after = "3s"`.
One shared path had 100 Mbit/s, 40 ms, 2 ms of jitter, 0.2% loss and an MTU of 1,500. The machines' network is a tunnel that uses their own cores, and their hosts took a median of 11 to 15% of those cores.

| | Morning | Evening | Both | Goal |
|---|---|---|---|---|
| On time | 89.0% | 93.9% | **91.4%**, or 941 of 1,030 | 98.1% |
| First visits on time, of 26 | **2** | | | 7 |
| A move that arrived, p50 and p99 | 2.6 and 265 s | 1.7 and 191 s | | 28.1 s |
| Freeze, p50 and longest | 139 and 298 ms | 131 and 311 ms | | 500 ms |
| Violations | | | **2,147** | 0 |

All 1,310,395 acknowledged writes were read back. Twenty of the morning's moves were cancelled after five minutes, so those desktops made no evening trip.
In each rush, most late regulars left from one machine whose host took over half of its cores. The violations are all waits of over 500 ms for a disk, 2,072 of them as the desktops first booted.
`experiments/timetable` shows [where such a run's time goes](where-the-time-goes.md).

### Faults and overload

Each run had a small machine to itself, and is of commit 427c629. All twelve met every goal.

| Scenario | Figure | Seeds 1, 2, 3 | Goal |
|---|---|---|---|
| rush-wiped.toml | On time | 99.2%, 98.3%, 100% | 98% |
| | The morning's traffic | 284, 307, 249 MB | 340 MB |
| rush-killed.toml | On time | 99.2%, 98.3%, 100% | 98% |
| | The morning's traffic | 285, 310, 251 MB | 360 MB |
| faults.toml | Violations | 0, 0, 0 | 0 |
| | Longest freeze | 264, 276, 254 ms | 500 ms |
| stampede.toml | All 1,500 had arrived after | 97, 98, 102 s | 180 s |
| | Violations | 0, 0, 0 | 0 |

The goals do not hold with much less CPU. Held to five cores, one stampede had **5** violations, none longer than 0.6 s.
Two runs of rush-killed.toml's morning alone then had **58%** and **17%** on time, with **1** and **2** users' waits of over 500 ms. [The journal](long-waits.md) says where that time goes.

Draining and restarting every node of a site in turn cost its uplink 0.07% of its standbys' size, against a goal of 1% (`go test -tags external ./internal/lab/e2e -run DrainingEveryNode -v`).

[The audit](../tools/audit/README.md) checks the promises from outside, with overlapping faults and half of the nodes on the release before.
Three runs of 427c629 on small machines (`audit run --old BINARY --linux IMAGE`, seeds 1 to 3) completed 5,730 moves under 323 faults, with no violation. The longest freeze that a move reported was 309 ms.
Three more, with every site 80 ms from the others, completed 4,357 moves under 340 faults, also with no violation, and their longest was 350 ms.
Faults that [the guarantees](../docs/guarantees.md#not-promised) exempt stopped desktops for up to 11 s, with a `failover_after` of 3 s. [The journal](final-check.md) has each run, and the promises that the audit does not reach.

### The freeze

freeze.toml makes 240 moves of fast writers over a path of 80 ms with 1% loss. It nearly fills both its link and a small machine's cores. Each seed ran on two small machines, at commit 9d1f8f6.

| | Seeds 1, 2, 3 | The same on the other machine | Goal |
|---|---|---|---|
| Freeze, p50 | 154, 152, 154 ms | 154, 154, 152 ms | 170 ms |
| Freeze, p99 | **264, 251, 256** ms | **275**, 233, 236 ms | 250 ms |
| Move, p99 | **8.4**, 6.5, 7.8 s | 6.9, **8.4, 8.8** s | 8 s |

Every move arrived, there was no violation, and the longest freeze was 306 ms. [The journal](busy-freeze.md) says what the slowest freezes wait for.

### Other scenarios

The other files were last run before cf2d4c0, mostly on a busy machine and a tmpfs, which score.py does not accept. [The journal](#scenarios-that-have-not-been-run-since-cf2d4c0) has those runs, in which real-desktop.toml and capacity.toml **missed** goals.
At 0f1eaa5d, on 32 cores with seed 8009, northlake.toml had **260, 0 and 1** violations in [three runs](costs-of-version-5.md#the-whole-city). Those that were read are waits for the lab's one disk. All 3,000 moves were on time in the first.

### The forecast

`rush forecast` plays a day of 12,000 made-up commuters at 40 sites in 1.4 s on four cores of a busy machine. With four links too small, whose rates it must then search for,
it takes 3.6 s, or 4.3 s on two cores. That leaves out asking the sites, which have 4 s to answer, and has not been timed at that size.
Playing 2,100 commuters in groups of 13 changed their share on time by at most 1.5 points, at three loads.

```sh
go test ./internal/lab/forecast -run '^$' -bench . -benchtime 1x -cpu 4
```

It **misses** its goal of coming within 5 points of a real evening, since it [cannot foresee](bugs/forecast-ignores-cores.md) a first lack of cores.

### Sick nodes

sick-disks.toml at 427c629, each seed on a small machine of its own:

| | Seeds 1, 2, 3 | Goal |
|---|---|---|
| Violations and outages, in 8 faults a run | 0 | 0 |
| Longest freeze | 77, 93, 74 ms | 500 ms |
| Move, p99 | 0.74, 1.11, 1.13 s | 5 s |

With every disk capped at 60 operations a second, waits reach **3.9 s** and moves wait for the cap's end. A port of 5 Mbit/s causes waits of up to **2.8 s** until it is noticed. Those are [single runs of earlier builds](#capped-disks-and-bad-ports).

### Against QEMU's own migration

```sh
go run ./tools/versus /var/tmp/recorder
```

The recorder's office desktop (2 GiB, with Writer, Calc and Firefox at work) runs under QEMU 10.0.2's software emulation, and both move it with its disk overlay over 100 Mbit/s.
They take turns, three times each at 20 ms and twice at 80 ms, and a return comes a minute after its first visit. Time and freeze are taken from a pulse on the guest's serial port: [the command's page](../tools/versus/README.md) has the method.
QEMU has the quickest setting found, which is multifd with zstd at level 7, free-page hints, and only the changed blocks of disk on a return.
The links ran one after the other with commit 06566f3, on a large machine that was doing other work. Each cell is the median, with the least and the most.

| Link | Move | By | Time, s | On the wire, MB | Freeze, ms |
|---|---|---|---|---|---|
| 20 ms | First visit | Driftdesk | 12.1 (11.8 to 12.9) | 140 (130 to 142) | 116 (110 to 131) |
| | | QEMU | 37.4 (37.2 to 37.8) | 453 (450 to 460) | 257 (254 to 264) |
| | Return | Driftdesk | 0.99 (0.90 to 1.24) | 5.2 (3.9 to 6.0) | 118 (100 to 132) |
| | | QEMU | 34.3 (33.0 to 42.3) | 411 (400 to 506) | 239 (231 to 247) |
| | 20 more in a row | Driftdesk | 0.34 (0.26 to 1.6) | 1.1 (0.5 to 10) | 116 (90 to 154) |
| 80 ms, 1% loss | First visit | Driftdesk | 13.9 (13.6 to 14.2) | 138 (133 to 143) | 216 (208 to 224) |
| | | QEMU | 43.2 (38.9 to 47.5) | 473 (454 to 492) | 668 (488 to 848) |
| | Return | Driftdesk | 1.36 (1.12 to 1.61) | 5.8 (4.2 to 7.5) | 199 (180 to 218) |
| | | QEMU | 40.4 (37.3 to 43.6) | 439 (418 to 460) | 2,664 (2,404 to 2,923) |

| Times as fast as QEMU | 20 ms | 80 ms | Driftdesk's slowest against QEMU's quickest, on either link | Goal |
|---|---|---|---|---|
| First visit | **3.1** | **3.1** | **2.7** | 3.5 |
| Return | 35 | 30 | 23 | 20 |

Every guest's applications worked at the end. When that machine had twice as much to do as it had cores, a first visit was **2.4** times as fast as QEMU's.
Time ends when the guest runs at the destination. Driftdesk reports the arrival 0.1 s later at 20 ms, and 0.4 s later at 80 ms.

QEMU wins between moves, when it sends nothing and keeps no memory elsewhere. Driftdesk copied 4 to 13 MB ahead in the minute before each return, on top of the table's figures,
and it keeps a [standby](../docs/moves.md#standbys) at the other site, which takes as much RAM as the desktop while it is loaded.

`-contenders` names QEMU's other settings, which [did worse](#qemus-other-settings).

### A real desktop's refreshes

```sh
go run ./tools/recorder -length 112m -ticks 1m -seed 2 -z /var/tmp/recorder day
go run ./experiments/refresh -trace /var/tmp/recorder/trace/day-2 -to 112m -habits never,last,idle,crowded,hinted -levels good,dense
```

This is a recording of a 4 GiB Linux desktop that does 98 minutes of work that never repeats, and is then idle for 14. Nothing was tuned on it.
It is played through the policy and the codec of commit 3e09e85, for a desktop that leaves just when it is expected to. The figures are the sizes of batches, and not a cluster's traffic.

| Way of copying ahead | Leaving straight from work: all MB | Of those, in the move | Leaving after the idle time: all MB | Of those, in the move |
|---|---|---|---|---|
| None | 146 | 146 | 144 | 144 |
| That of 5ede9da | 464 | 51 | 464 | 29 |
| A commuter's on an idle link, with dense encoding | 194 | 59 | 174 | 17 |
| The same without dense encoding | 205 | 59 | 190 | 17 |
| After `driftdesk prepare`, without it | 286 | 57 | 270 | 19 |
| A commuter's on a link with no idle time, without it | 151 | 82 | 143 | 54 |

A commuter's day on an idle link costs **1.33** or **1.21** times a single move, against a goal of 1.2. A standby that is unchanged or waiting costs its link 76 to 78 bytes a second, against 100.
One link serves 620 commuters of `recorded-day.toml` at 97% on time, simulated with seeds 1 to 3. [The journal](#a-real-desktops-refreshes-against-5ede9da) has the goals that were set against 5ede9da, of which two were **missed**.

Dense encoding takes 2 to 3 s of a core for each MB that it sends, about as much to decode, and up to 100 MB of memory meanwhile. That is under three minutes for this day. Holding pages back costs no cores and no memory.
If the guest zeroes the pages that it frees, this day should cost 16% less, and a first visit of another recording cost 5 to 8% less.

A standby of this desktop at work lacks 11 MB after a minute, 52 MB after 14 minutes and 146 MB after 98. Of what changes from minute to minute, 86% is written over before the end.
[The journal](real-day.md) has the bytes by kind of page, and the scenario's fit.

### What a node spends

| | Measured | Goal |
|---|---|---|
| The sender's cores in its busiest second: first-move.toml, two runs on small machines | 0.8, 1.0 | 2 |
| The same for the recorded desktop's first visit, with its first hashing, in two runs on the busy large machine | **2.3, 2.4** | 2 |
| The host's anonymous memory for that desktop of 2 GiB and its standby, between moves, over an idle daemon's: after its first visit | 9 to 12% | 15% |
| The same after a return | 14 to **22%** | 15% |
| The same for 256 MiB, where about half is kept by any daemon that has moved a desktop, before 5ede9da | **19%** | 15% |

A daemon collects garbage less often while it copies ahead or is short of cores, and so keeps a move's buffers for longer.
These come from `nodes` in the lab's reports. A move's end takes several hundred MiB more for some seconds, and a keeper may [load a standby ahead](../docs/moves.md#loading) into spare memory.

An idle node of `experiments/fleet/idle.sh`, in one run of each size on the busy large machine:

| Sites | CPU, ms a second | Anonymous memory | Its site's WAN, both ways |
|---|---|---|---|
| 10 | 18 | 18 MiB | 1.2 kB/s |
| 40 | 19 | 21 MiB | 2.2 kB/s |
| 100 | 17 | 25 MiB | 2.4 kB/s |

### Users' connections

These are from before 5ede9da.

```sh
go test -tags external ./internal/lab/e2e -v -run 'Redis|MeasureTheGateway' -measure-gateway
```

| | Measured | Goal |
|---|---|---|
| The wait that each of 20 moves adds for Redis's clients at 80 ms and 1% loss, large machine, four runs: median | 86 to 97 ms | 250 ms |
| The longest | 184 ms | 500 ms |
| The longest with the whole cluster on two busy cores, in 4 runs of 20 | **up to 606 ms** | 500 ms |
| A whole round trip through a gateway on a LAN, small machine, three runs: p99 | 0.48 to 0.68 ms | 1 ms added |
| 1,000 connections, each asking ten times a second: p50, p99 | 0.8 to 1.2 ms, 5.5 to 9.6 ms | carried |

### A guest's own services

```sh
deploy/build-debian-image.sh /var/tmp/debian.raw redis-server nginx-light
go test -tags external ./internal/lab/e2e -v -timeout 30m -run OwnServices -debian /var/tmp/debian.raw -download-kib-s 1024 -traffic-for 75s -links-seed 1
```

A Debian guest of 512 MiB moves 20 times between two sites, at 100 Mbit/s, 80 ms and 1% loss. From a third site, one ssh session, one HTTP download and one run of `redis-benchmark` go on throughout.
In every run no client had an error, and the download's hash and the total of the increments were exact. The table has what each move added to the longest wait for an echo in the ssh session, whose goal is 500 ms.
The runs are of commit 182a546, on a large machine at a load of 20 to 53. [The wait has grown since](costs-of-version-5.md#a-busy-virtual-machine).

| Run | Median, ms | Longest, ms |
|---|---|---|
| A download at 1 MiB/s, seeds 1, 2 and 3 | 256, 192, 203 | 302, 271, 252 |
| The same, with the source's node paused through every cutover (`-pause-source -traffic-for 120s`), seed 1 | 263 | 327 |
| A download of up to 3 MiB/s, seed 1, while the load rose from 7 to 73 | 245 | **521** |
| The small guest, at a later commit, with the whole cluster on two cores that other work also used | **745** | **1,916** |

A capture on the paused source's card showed nothing from its stale copy, which had been sending outwards 50 times a second.

### The disk

`go run ./experiments/disk` runs fio against qemu-nbd with synced writes, on a small machine that holds all three replicas. It has not been run since [each write takes a second sync](costs-of-version-5.md#a-write).

### A lost site

- **What [checkpoints](../docs/lost-site.md) cost `day-crowded.toml`:** 0, 0 and 0.3 points on time, and 35 MB a day Simulated, on seeds 1 to 3: `lab simulate` with and without `experiments/checkpoints/simulator.patch`. It leaves out their processor time and syncs

- **The same with 256 KiB on each disk:** 2.6 s One run. A recovery reads each checkpoint whole, so disks of 3.75 GiB would take about five minutes at this rate, or as long as the keepers' drives need

## A whole site under other assumptions

These are `whole-rush.toml`, simulated at commit d8f6248 as [the manual](../docs/performance.md#a-whole-site-simulated) says.

| Load | On time, % | Goal | Bound | Regulars' median wait |
|---|---|---|---|---|
| A quarter of the churn recurs | 95.7 (95.7) | 94 | 98.6 | 47 s |
| 0.7 wrong hints for each move | 98.7 (98.7) | 98 | 99.0 | 7 s |
| Waiting users' screens take 1,000 kbit/s | 98.4 (98.3) | 98 | 99 | 7 s |
| The same, with commuters × 1.25 | 93.0 (91.3) | 92 | 98 | 14 s |

## Faults and overload in release 2

These are of release 2 or shortly before, and mostly three runs each on small machines.

| Scenario | Result | Goal |
|---|---|---|
| The four day files | 80.5 to 97.7% on time. All met their goals, except one run of day-lifelike.toml at **85.9%**. With 1.5 times the assumed load, **79.6%** | 95% for that file |
| rush-wiped.toml, rush-killed.toml | 98.3 to 100% on time, but **17 and 58%** on five cores | 98% |
| faults.toml, sick-disks.toml | No violation, and no freeze over 276 ms. A disk that is capped at 60 operations a second makes writes wait **3.9 s** | 500 ms |
| stampede.toml | 1,500 moves that were requested at once arrived within 102 s. On five cores there were **5** violations | 180 s, and none |
| freeze.toml, at 80 ms and 1% loss | The freeze's p99 was 233 to **275** ms, and the move's 6.5 to **8.8** s | 250 ms, 8 s |
| [The audit](../tools/audit/README.md) | 10,087 moves under 663 faults had no violation | None |

real-desktop.toml and capacity.toml also **missed** goals when they were last run.

## Against QEMU at 06566f3, in short

`go run ./tools/versus` moves a real 2 GiB office desktop and its overlay over 100 Mbit/s, under software emulation. QEMU 10.0.2 has the quickest settings that were found. These are medians of two or three runs of commit 06566f3, on a busy large machine, by [this method](../tools/versus/README.md).

| Link | Move | Driftdesk: time, freeze | QEMU: time, freeze | Times as fast | Goal |
|---|---|---|---|---|---|
| 20 ms | First visit | 12.1 s, 116 ms | 37.4 s, 257 ms | **3.1** | 3.5 |
| | Return | 0.99 s, 118 ms | 34.3 s, 239 ms | 35 | 20 |
| 80 ms, 1% loss | First visit | 13.9 s, 216 ms | 43.2 s, 668 ms | **3.1** | 3.5 |
| | Return | 1.36 s, 199 ms | 40.4 s, 2,664 ms | 30 | 20 |

QEMU wins between moves, when it sends nothing and keeps no memory elsewhere. Driftdesk copied 4 to 13 MB ahead in the minute before each return.

## The rush hour at bf041814

`rush-hour.toml` has 60 commuters, and needs about 24 GB of memory and 35 GB of disk. It ran on an idle large machine, and all runs were valid. The two commits were **not paired**: bf041814 had seeds 73101 to 73103, and 7abad894 had 63101 to 63103 on another such machine.

| | bf041814 | 7abad894 | Goal |
|---|---|---|---|
| On time, % | 99.2, 100, 100 | 99.2, 99.2, 99.2 | 98 |
| Regulars' wait, p50, s | 0.87, 0.71, 0.80 | 0.56, 0.77, 0.92 | 1 |
| Its p99 | 3.4, 2.8, 2.9 | 2.2, **5.3, 6.9** | 3.75 |
| Freeze, p50, ms | 68, 66, 71 | 105, 113, 101 | |
| The longest, with the set-up's moves | 155, 148, 176 | 246, 262, 262 | 500 |
| Violations | 0, **8**, 0 | 0, 0, **70** | 0 |
| Sent between sites after the set-up, GB | 2.6, 2.6, 2.6 | 2.4, 2.3, 2.3 | |
| The machine's CPU, s | 3,035, 2,464, 2,672 | 3,574, 3,071, 3,499 | |

The violations are waits of over 500 ms for the one disk that all nodes share. Those of bf041814 lasted up to 811 ms, in a run where the lab's own sync of one block took up to 392.
Neither cores nor disk limit the rushes, and the morning fills the link. [The journal](../journal/rush-with-the-core.md) says where the time goes.
