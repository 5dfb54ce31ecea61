# A crowd of creates

## The problem

Once the lab stopped pacing its set-up, rush-hour.toml had hundreds of violations on 32 cores, and northlake.toml's daemons ran out of threads. [crowd](crowd.md) and [pacing](pacing.md) deal with a crowd of moves.

## Where the waits were

A build for the purpose logged every step of over 200 ms: a write's wait for room, for the window, for its hashes and for its acknowledgement, a commit's wait for a goroutine, for the disk and for the loop,
each `pwrite` and sync, and each callback of the loop. The runs were of the set-ups alone, on an idle machine of 32 cores with one ext4 disk. There were two causes, and neither was the loop, the network or a lock.

**rush-hour.toml is bound by the disk's bytes.** Its 60 desktops write 15 GB as they boot, each with 4 MiB in flight. Slow writes had spent 0 to 7 ms at the window and 1 to 33 ms on hashes, and 270 to 1,140 ms awaiting commits.
The disk took 1.4 GB/s, and after some 10 GB often only 0.45. A guest that keeps B bytes in flight waits for about N × B over that rate, however its writes are queued or ordered. So only N can be changed,
and only before a boot. The window called 4 MiB calm, which is one such desktop, and let two more in every 2 s whatever happened.

**northlake.toml is bound by the disk's small writes,** at about 140 MB/s. A create makes a replica on three nodes, each with two folders, a segment, a label and their syncs. With all of them let in, a sync took 3.7 s,
and opening a replica 7 s. Every waiting sync holds a thread.

On eight cores the same scenarios mislead. A quarter of the rush had no violation, and half of it was short of cores, not of disk: a third of all CPU went to every node's check of its 1.9 GB layer, just as the first desktops booted.
That check is now paced as other bulk work is. I did not measure that gain by itself.

## Bounding threads

| Option | Verdict |
|---|---|
| A pool of workers behind `loop.Real.Go` | Its jobs wait for each other and for the network: a boot waits for its turn, or for a layer. Hung replicas would fill it, and the ledger's write would wait. It would also miss desktops' reads and standbys' flushes, which never pass there |
| A pool for each kind of job | Twenty callers would each have to choose rightly, and the simulation's loop to follow |
| `debug.SetMaxThreads` | It only chooses when to crash |
| **A bound where a call enters the kernel** | A goroutine that waits for it costs no thread, and one that holds it waits for nothing else, so bounds cannot deadlock |

`vfs.Bounded` counts syncs, reads and writes apart, since a disk that is slow to sync still serves reads and spills. One folder has a quarter of each. Replicas, standbys' memory, layers and guests' folders each have their own bounds.
The ledger and the health probe have none: each makes one call at a time. Syncs have 64 places, because a journalling file system serves many with one flush, and a lower bound would make a slow disk slower.

It does not shorten any wait. With it, and with four creates at a time, 132 nodes still had 14,600 threads.

## Admitting work

Each row has one figure for each run.

| northlake.toml's set-up | All booted after | Threads on the machine | Violations | Longest wait |
|---|---|---|---|---|
| Before | Never | 22,000, the limit | 2,853 before the crash | 12.2 s |
| Bounds, and four creates a node, each giving its place up after 2 s | 74 s | 14,600 | 4,553 | 4.6 s |
| One create at a time while strained, with 5 s | 78 s | 8,100 | 83 | 1.0 s |
| That, and a boot waits up to 2 s for 250 ms with no slow sync | 90 s | 7,900 | 70 | 0.9 s |

The second row was my mistake. A place that is given up after a time is a rate: 132 nodes × 4 / 2 s is 264 creates a second, and the disk ends 170. The patience must be far longer than a job takes in a crowd.
The last gained little, since it looked at syncs that had ended: while each takes 300 ms, none ends for 250 ms. A slow sync now counts until a quick one has been seen.

| rush-hour.toml's boots | All booted after | Violations |
|---|---|---|
| Before | 17, 16 s | 360, 144 |
| One young boot a node, which waits up to 5 s until no burst takes over 50 ms | 16, 13, 16, 15 s | 1, 0, 1, 0 |
| That, and up to 2 s for slow syncs | 13, 18 s | 0, 0 |

So admission costs no time: the disk was the limit, and stays full. A fixed patience again lets a second boot in just when the disk is slowest. It is now 40 times the longest wait that the boot has seen, from 2 to 10 s.
A longer fixed one would slow every boot on a machine whose syncs are only a little late.

## The result

bd0bd81 and a3eb7ff took turns on the idle machine, with no added logging and under a limit of 22,000 threads. The seeds were chosen beforehand, and each ran once. bd0bd81 played only rush-hour.toml's set-up.

| rush-hour.toml, seeds 7101, 7102 and 7103 | bd0bd81 | a3eb7ff |
|---|---|---|
| Violations | 690, 249, 360 | 0, 0, **1** |
| Longest wait for a disk, ms | 3,498, 1,522, 1,753 | 439, 343, **500.2** |
| All booted after, s | 25, 18, 19 | 17, 13, 15 |
| On time | | 99.2% each |
| Regulars' p99, s | | **4.07**, 2.59, **3.92**, of which two miss the goal |

So that commit missed the aim of no violation, by [one wait](bugs/shared-disk-slows-under-boots.md). I did not look into the regulars' p99, and have no figure of bd0bd81's to hold it against.

northlake.toml, with seed 1, met every goal with no violation. All had booted after 101 s, the longest wait for a disk was 426 ms, and the machine had at most 8,100 threads. All 3,000 moves arrived, with a p99 of 1.3 s.
The lab's own probe once waited 796 ms for the disk, so there is little to spare. bd0bd81 reached the limit of threads and broke off, after 2,775 violations.

Not measured: 90 sites with 15,000 desktops, a power cut of a full site, and a crowd of erasures.

## More slack: one writing desktop a node, and fewer after slow writes

**The cause.** "One young boot a node" did not mean one writing desktop a node. A build that logged every admission, write and sync played the set-up on a busy machine.
The 15 nodes admitted 24 desktops in the first second. My reading is that each let a second in while its first one's writes were still quick. Later, up to nine came in within one second, and 14 to 24 wrote in each.
That number changed only the waits: desktops wrote about 500 MiB a second, whether 9 or 24 of them did.

**The rule.** A boot waits for quick bursts to end too. Slow ones earn the node eight times as much rest, up to 5 s, and it sits out for a random part of that. The chance keeps nodes from coming back together.

The model in `boots_test.go` has 15 nodes, four desktops each, and a disk that falls from 500 MiB a second to a third. Each cell is the worst of 20 runs.

| Longest wait, ms, if the disk is slow | After 5 s | After 8 s | After 11 s | Always | Set-up in the second case, s |
|---|---|---|---|---|---|
| Before | 792 | 648 | 456 | 720 | 31 |
| Waiting for quick bursts, alone | 672 | 648 | 360 | 720 | 31 |
| **That, and a rest of up to 5 s** | 360 | 360 | 360 | 528 | 35 |
| That, with up to 10 s | 360 | 360 | 360 | 436 | 48 |

The longer rest helps only on the slowest disks, and leaves the others idle. On the busy machine, with one run each, the longest wait fell from 544 to 385 ms, and the writes took 16 s both times.
It costs up to 2 s a boot on a node where some desktop's quick bursts never end. Reboots after a fault do not wait.

Two other ways were not tried. A cap in the daemon on one desktop's bytes in flight only moves the wait into its socket, where the guest counts it all the same. A stand-in with fewer bytes in flight would be an easier test, and no better product.

**The result.** a2ef884 ran on an idle machine of 32 cores, under the same limit of threads. The seeds were new and chosen beforehand, and each ran once. The code before it did not play these seeds.

| rush-hour.toml | 7104 | 7105 | 7106 |
|---|---|---|---|
| Violations | 0 | 0 | 0 |
| Longest wait for a disk in the whole run, ms | 310 | 243 | 395 |
| The lab's own longest sync, ms | 113 | 151 | 169 |
| At least 58 of 60 had booted, s into the run (printed every 5 s) | 26 | 21 | 31 |
| On time, % | 99.2 | 100 | 98.3 |
| Regulars' p50, s | 0.46 | 0.70 | 0.77 |
| Regulars' p99, s | 2.16 | 2.32 | **9.71**, against a goal of 3.75 |
| Slowest move, s | 36.2 | 22.8 | 42.8 |
| Freeze p99, and longest, ms | 144, 161 | 140, 178 | 144, 173 |

Every other goal was met. I did not trace the p99 of 9.71 s, which is the worst of the six runs on this page. The disk was also kinder than in the run that failed, where a sync took 302 ms, though fewer writers may be why.
[The first boots of all nodes](bugs/shared-disk-slows-under-boots.md) still come at once.

**northlake.toml did worse.** a2ef884 played it once, with seed 1, on another such machine. It ran to its end, and all 3,000 moves arrived, with a p99 of 1.2 s. Every goal was met but that of no violation.

| northlake.toml, one run each | a3eb7ff | a2ef884 |
|---|---|---|
| Violations | 0 | **703** |
| Longest wait for a disk, ms | 426 | **2,655** |
| The lab's own longest sync, ms | 796 | 1,704 |
| All booted after, s | 101 | 144, which is 162 into the run |

I read only the first three violations. They were waits for a disk, and by their times came during the boots. The machine's cores waited 512 s in all for its host, against 2 to 23 s in the three runs above.
The new rule only ever delays a boot, so I suspect the machine. But the two commits did not take turns on one, and other changes lie between them, so none of those causes is ruled out. That comparison was not made.

93bc1fe6 later played it on an idle machine, with seed 1 and the same limit of threads. 11,185 had booted 49 s into the run, and the rest within 5 s more. It had no violation, and all 3,000 moves arrived, with a p99 of 1.1 s.

## What the profiles show for the data path

- In a boot of half the rush, commits took 12 to 13% of the CPU, hashing and compressing writes 9 to 11%, and the replicas' lanes 14%. The guests' own filling of memory took 15%.
- A guest saw about twice the wait that the daemon did, on starved cores. The rest of its 4 MiB waits in a socket that holds a fraction of that.
- A tiny desktop costs the disk about 0.75 MB, of which under half is its data. Each replica has its own folders, log and label, so no sync serves two. One log for all of a node's replicas would remove most of them.
- The daemons issued next to no discards. One run of the old code had a stall of 2.6 s as moves began, which the lab's own probe of the disk saw too. I did not find its cause.
