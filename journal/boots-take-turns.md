# Boots take turns across hosts

## The problem

In [rush-hour.toml's set-up](rush-with-the-core.md#whose-the-disk-waits-are) writes waited 508 to 672 ms, in three runs of three, though each node [admitted one boot at a time](crowd-of-creates.md).

## Where the write is

`experiments/boots/run.py` plays a scenario's set-up alone, and with `trace.patch` times every write, commit and sync. All runs here were on idle machines of 32 cores with one ext4 disk, and no run was left out.
The slowest write of one, with the code as it was, took 514 ms:

| | ms |
|---|---|
| Range locks, room and the window of bursts | Under 1 |
| The three replicas commit the first request of the guest's four, of 1 MiB, which came a millisecond earlier | 228, 260 and 316 |
| They then commit the other three | 89, 294 and 197 |

All twelve runs' slowest writes were like it. **The wait is in the kernel, behind the other booting desktops' bytes, and it is paid twice.** The victims are the booting desktops themselves: desktops that had finished waited at most 224 ms, unless there was a neighbour.
The disk took the guests' writes at 500 MiB a second for some seconds, and then at 190. Three writers were enough for that rate, and there were 7 to 15.

Why so many? A boot writes to three disks, and a node saw only its own desktops' bursts. Its other sign was a sync that took 50 ms longer than usual, and most syncs are small and quick. And when a site did fall calm, its three hosts all found that in the same instant.

## The cure

1. **The cohort.** Each node follows the desktops that have a replica on its disk and are about to boot, or just have. A boot waits while a young one's bursts take over 10 ms to store there.
   Hosts go in the order of their oldest waiting desktops, which all read from the ledger, so there is no message and no new command. One that does not take its turn costs the others half a second.
   Boots count as heavy until one has shown that it is light, and light ones do not wait for each other. So 12,000 tiny desktops still boot on all nodes at once.
2. **Gathering.** Once a large write's commit has taken 20 ms, the next one's sync waits a quarter of that, and 25 ms at most, for the guest's other requests. Their bytes are already on their way to the disk. A cutover turns it off.

The first table is of the cohort alone, with 20 ms in place of 10, against the old code in turn, on seeds 66101 to 66103. The neighbour is eight `dd`s of 4 MiB direct writes, for 4 s of every 8.

| | Old | The cohort |
|---|---|---|
| Longest wait, ms | 411, 305, **520** | 301, 270, 251 |
| Violations | 0, 0, **3** | 0, 0, 0 |
| All booted after, s | 29, 31, 20 | 20, 27, 27 |
| With the neighbour: longest wait, ms | **715, 1,766, 1,450** | **1,141, 750, 836** |
| Violations | **24, 123, 234** | **47, 15, 49** |
| All booted after, s | 31, 38, 44 | 45, 37, 46 |

No admission cures that neighbour: beside it one or two desktops waited 490 ms. The worst waits without it came as the disk slowed, with ten writers that the quick disk had let in, so the limit became 10 ms.

The second is of a machine whose disk stayed quick, with two `dd`s for a neighbour, on seeds 66111 to 66114. The first of these twelve runs was invalid, and none had a violation.

| | Longest wait, ms | All booted after, s |
|---|---|---|
| The cohort, with 10 ms | 211, 187, 235, 154 | 25, 22, 21, 20 |
| That, and gathering | 135, 172, 182, 121 | 17, 22, 21, 17 |
| That, and sitting out | 142, 174, 125, 134 | 17, 21, 20, 18 |

## What it costs

These ran in turn on four cores and a tmpfs, of a machine with a load of about 150, so they can show only a large loss.

| Two runs each | Before | After |
|---|---|---|
| A tenth of northlake.toml's desktops, on 15 nodes, had booted after, s | 18.1, 20.3 | 18.3, 20.5 |
| `experiments/fleet/failover.toml`: the longest of some 284 reboots, s | **14.7**, 5.8 | 5.7, 5.9 |
| Its longest wait for a disk, ms | **9,219**, 499 | 357, **503** |
| Its violations | **1,350**, 0 | 0, **1** |

I put the first run's stall down to that load, and did not trace it or the wait of 503 ms.

## What failed

- **Sitting out** had a site rest for 16 times what a commit took over 50 ms, for the sake of other sites on its disk. The table shows no gain. In the model it raised the longest wait from 180 to 252 ms, and left the disk idle for up to a fifth of the time.
  I think that a rest lets hosts outlast their slots, and then go together.
- **A fixed youth of 10 s collapses.** In the model, ten sites on a slow disk should wait 360 ms and waited 2,600. A boot outlasted its youth and let the next in, and both then lasted longer. A desktop now stays young for a minute while its commits take over 100 ms.
- **Judging a reboot by its own bursts.** Those of the fifth to eighth still waited in the window, so they passed for light, and the whole crowd followed. A reboot then went by all young desktops, until [its turn was taken out](second-reading-of-sleep-and-the-page.md#the-turn-at-a-reboot).
- **My first guess was a queue in the daemon,** which is why [the one queue](one-queue.md) came first. No slow write had waited in one.

A lock on the disk that all nodes of a machine share would serve only the lab, and was not tried. Nor was appending the next commit while the last one syncs, which might gain what gathering does without its timer.
