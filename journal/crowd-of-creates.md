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

So the aim of no violation was missed, by [one wait](bugs/shared-disk-slows-under-boots.md). I did not look into the regulars' p99, and have no figure of bd0bd81's to hold it against.

northlake.toml, with seed 1, met every goal with no violation. All had booted after 101 s, the longest wait for a disk was 426 ms, and the machine had at most 8,100 threads. All 3,000 moves arrived, with a p99 of 1.3 s.
The lab's own probe once waited 796 ms for the disk, so there is little to spare. bd0bd81 reached the limit of threads and broke off, after 2,775 violations.

Not measured: 90 sites with 15,000 desktops, a power cut of a full site, and a crowd of erasures.

## What the profiles show for the data path

- In a boot of half the rush, commits took 12 to 13% of the CPU, hashing and compressing writes 9 to 11%, and the replicas' lanes 14%. The guests' own filling of memory took 15%.
- A guest saw about twice the wait that the daemon did, on starved cores. The rest of its 4 MiB waits in a socket that holds a fraction of that.
- A tiny desktop costs the disk about 0.75 MB, of which under half is its data. Each replica has its own folders, log and label, so no sync serves two. One log for all of a node's replicas would remove most of them.
- The daemons issued next to no discards. One run of the old code had a stall of 2.6 s as moves began, which the lab's own probe of the disk saw too. I did not find its cause.
