# What a move costs when it has nothing to send

## The problem

A move of 2 kB takes a quarter of a second and about 100 kB. That is nothing at true size, but a lab that runs 128 times too fast pays it in full, and so falls far under its simulation. The goal was to halve both. **It was missed.**

## Where they go

`driftdesk lab run experiments/variants/empty-moves.toml` makes 48 such moves over a round trip of 42 ms. I logged every message between sites. One move, in ms from its request:

| Until | What it waits for |
|---|---|
| 49 | Hello and welcome |
| 108 | The receiver's process and load, and word of that |
| 157 | PREPARE and PREPARED |
| 196 | The witnesses of the accepted attempt (W2), and the gap behind a sprint |
| 271 | The freeze, of one and a half round trips |

Four and a half round trips belong to the hello and the rules of ownership, which is 190 ms. An attempt could be opened before the load has ended, for 60 ms, but a preloaded desktop has no such wait.
Half needs PREPARE to travel with the hello, and the witnesses to be asked meanwhile. That changes the cutover.

| From the source, for each move | Messages | kB |
|---|---|---|
| Sprints and the last delta, which hold 1.7 kB | 5, in 145 packets | 30 |
| PREPARE, of 1.5 kB: two shards and nine of parity | 2 | 18 |
| RELEASE and CLOSED, each repeated to three nodes by three ways | 28 | About 15 |
| Demands to the schedulers, with those of copies ahead | 50 | About 7 |

## What was tried

Bytes are the link's in the rush, less those at rest. Each row is one run on a busy machine, and adds to the one above.

| | kB out | kB back | Arrival: median and longest, ms |
|---|---|---|---|
| As merged | 74 | 25 | 251, 284 |
| No sprint of under 2 kB while the attempt opens | 61 | 24 | 255, 526 |
| Datagrams of several packets cut finer, as bursts are | 51 | 24 | 238, 491 |

The second was kept: it repairs as long a run of losses for half the bytes, and older nodes read it. A message of one packet still has no parity, which is what [an earlier try](link-scheduler.md#a-fifth-of-a-crowded-link-went-on-sprints) got wrong.

The first is `no-tiny-sprints.patch`. I expected it to save time too, by pausing as soon as the attempt was open. But the slowest moves took longer, there and in two pairs of runs of office desktops, at loads of 100 to 160.
My guess is that one late answer then stands for the path until a new sprint has made a round trip, where a stream of them corrects it in 20 ms.

The median freeze of an office desktop over 40 ms was 67 and 68 ms in two runs, and 71 at a load of 150, against a goal of 70.

## A second try

The goal was missed again: **the bytes fell by a third, and the time hardly at all.** Each row is one run of the same file with seed 64501, on five cores of a machine at a load of 50 to 170.

| | kB out | kB back | Arrival: median and p90, ms |
|---|---|---|---|
| Before | 71 | 28 | 261, 288 |
| The four changes below | 46 | 20 | 256, 308 |
| Those, with the attempt opened during the load | 47 | 19 | 241, 300 |

What each change saves is counted from a log of the messages, and not from a run of its own.

| Change | For each move | Saves |
|---|---|---|
| A sprint of under a millisecond's work is left out while the last is under two round trips old, and no answer is late | 2.1 bursts, for 5 | 16 kB |
| PREPARE is repeated after 100 ms. At 40 ms it was always repeated once, since that is less than the round trip | 1.0, for 2.2 | 5 kB |
| A replica answers a flood of RELEASE with MOVED only every 50 ms. Each answer took three ways, and so did its CLOSED | 4, for 13 | 11 kB |
| The sender wakes as PREPARED or the first echo comes, and not at the next sprint's time | The pause follows PREPARED by 1 ms, for 19 | 18 ms, which the loaded machine's slower loads hid |

The first differs from `no-tiny-sprints.patch` in going on with sprints whenever an answer is late. The slowest move took 348 ms, against 602 before.

### The floor

| Step | ms | Could it overlap? |
|---|---|---|
| Hello and welcome | 47 | It does, with the request's serial, which takes 65 |
| The rest of the load, and word of it | 45 | With the next row |
| PREPARE, beside the attempt's serial (W2) | 66 | The second quickest witness is 62 ms away. Holding back RELEASE for it, and not the pause, would save 24 ms and change W2 |
| The freeze | 72 | 63 is travel |

Two serials in turn and the freeze come to about 195 ms, so half of 250 is below the floor of today's rules. Syncs do not show: this ran on a tmpfs.

[attempt-during-load.patch](../experiments/variants/attempt-during-load.patch) overlaps the second and third rows, and paused after 139 ms where the kept design pauses after 171. I took it out again.
A ledger takes no cancel and starts no failover while an attempt is open, so a cancel during the load came too late, as `TestAbortAtEveryStageThenMoveToTheSameSiteAndToAnother` showed. It served only memories of up to 256 MiB.

Of the 66 kB that are left, the two bursts have about 14 and RELEASE 9. Both guard the freeze against loss, so I left them.

An office desktop's freeze over 40 ms was 68 ms at the median and 78 at most, in 24 moves with seed 64551, against a goal of 70.
