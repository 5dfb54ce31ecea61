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
