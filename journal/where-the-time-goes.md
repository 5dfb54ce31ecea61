# Where the time goes in a whole rush

## The question for many machines

A whole rush into one uplink has 525 desktops, and needs about 190 GB of memory and 250 GB of disk at each end. One machine of 32 cores plays a ninth of it.
Is the whole rush bound by the link, by the nodes' cores and disks, or by waiting, and which moves make its tail? The smallest cluster that holds it has 15 machines of four cores at each end, and one for the lab.

## The run

`whole-rush.toml` ran once, at 7abad894, with seed 59001, which was chosen beforehand. The path had 100 Mbit/s, a round trip of 40 ms, 2 ms of jitter, 0.2% loss and an MTU of 1,500.
Each node had a volume of 22 GB, and `failover_after = "3s"`. The machines are virtual, share their hosts, and reach each other through tunnels that use their own cores. The run took 67 minutes.

This is one downtown's full rush, with state at a thirty-second of true size and a clock 32 times as fast, so a move is on time within 28.1 s. **It is not the whole map.**
All 12,000 desktops at this scale would need about 3 TB of memory, or 770 cores of these machines for over an hour, which is nearly all of the budget. Only eight sites can have links of their own there, too. The four downtowns share no uplink, so one stands for the others.

`experiments/timetable` makes the table. Its package comment has the three commands.

**The limit** is an ideal link: 11.96 MB/s of payload, no loss, never idle while a move waits, and always serving the move with least left. Each move sends the bytes that it really sent, from the moment of its request, and then pays 1.5 round trips.
So it bounds the transport and the order, and not the encoding or what copying ahead left to do. It leaves out the morning's 20 moves that never arrived, so it understates that rush's work.

| | Morning | Its limit | Evening | Its limit |
|---|---|---|---|---|
| On time | 467 of 525, 89.0% | 494 | 474 of 505, 93.9% | 505 |
| Cancelled after five minutes | 20 | | 0 | |
| Sent by the moves that arrived | 3,550 MB | | 1,341 MB | |
| Half of the moves had ended after | 130 s | 124 | 95 s | 89 |
| 90% | 215 s | 200 | 216 s | 202 |
| The last | 475 s | 315 | 319 s | 225 |
| **The long tail** | **260 s** | 115 | **103 s** | 23 |
| Half, 90% and all of the 15 receiving machines had their last arrival after | 427, 457, 475 s | | 271, 316, 319 s | |
| One move, median | **2.60 s** | 0.20 | **1.74 s** | 0.12 |
| One move, p99 | 265 s | 88 | **191 s** | 5.4 |
| A freeze, median, p99 and longest | 139, 272, 298 ms | 60 | 131, 266, 311 ms | 60 |
| A mean move of the first 90%: size | 2.6 MB | | 2.4 MB | |
| Its time queued, sending and held | 0.77, 2.57, 0.02 s | | 1.97, 3.28, 0.25 s | |
| A mean move of the last 10%: size | 47 MB | | 4.6 MB | |
| Its time queued, sending and held | 128, 26, 0.04 s | | 51, 15, 1.8 s | |

The requests themselves are spread over 225 s. The machines, up to the 90%, from `/proc` once a second. Each cell has the median of the 30, and the highest:

| | Night | Morning | Workday | Evening |
|---|---|---|---|---|
| Cores computing, with the desktops and tunnels | 14 and 22% | 23 and 28% | 15 and 25% | 24 and 33% |
| Cores taken by the machine's host | 11 and 51% | 15 and **57%** | 12 and 49% | 11 and **51%** |
| Some task waited for a core | 7 and 27% | 12 and 42% | 9 and 27% | 11 and 38% |
| The disk had a request | 5 and 27% | 9 and 24% | 7 and 13% | 9 and 29% |
| Some task waited for the disk | 3 and 19% | 5 and 19% | 4 and 9% | 5 and 22% |
| Sent, to the LAN and the WAN | 13 and 19 Mbit/s | 15 and 22 | 19 and 23 | 20 and 60 |

All 1,310,395 acknowledged writes were read back, 2,008 cutovers compared equal, and no freeze passed 500 ms. **There were 2,147 violations, all waits for a disk of over 500 ms.**
2,072 came in the three minutes of first boots, and 1,949 of all were on two machines. The other 75 are scattered, mostly where a phase begins with all desktops' churn. At some of those times nodes warned of syncs of 96 ms to a second. I did not match the rest.

## Why the last ones were last

**The machines mostly waited.** The median one had about two thirds of its cores idle, and its disk nine tenths of the time.

1. **One slow machine made most of each rush's late regulars.** In the morning 28 of 34 left from one home node, whose host took 52 to 60% of its cores throughout. In the evening 28 of 31 left from one downtown node, whose host took 52 to 64% from the second minute on.
   Neither logged that it was short of cores. Nothing moves a slow source's work to another node.
2. **A regular that was late then waited behind everything.** The morning's late regulars had sent a median of 3.3 MB, and spent a median of 232 of their 248 s queued. Thirteen never arrived.
   By the manual's rule a move that will be late anyway waits behind copying ahead that does more for each byte, and the link carried 857 MiB ahead in that morning. The rule costs the share nothing, and costs those users hours of true time.
   I have not traced whether they were slow because they were demoted, or demoted because they were slow. The nodes' logs at `info` do not say.
3. **First visits have more work.** Nineteen of the morning's last 51 were first visits, which send a whole desktop. On the ideal link, too, the first visits make the tail.
4. In the evening 12 late moves were also held while a node that was ailing, or out of memory, passed their standbys on.

I had guessed that the link would be the limit throughout, as it is in the simulator. It is only for the first visits. The share is 91.4%, against 98.1% in [the last such run](separate-machines.md#the-whole-rush-again).
That was an older commit on other machines, whose hosts' load was not recorded, so the two runs do not show that the code has become slower.

## What to speed up, in order

| | Evidence | What it could gain here |
|---|---|---|
| Let a late move with little left finish | Item 2 | The evening's p99, from 191 s towards 10 |
| Notice a slow source, and rank its moves by what it can really send, or copy from a peer | Item 1 | 56 of 89 late moves, or 5 points |
| A move's fixed costs | The median regular that was on time sent 1.3 MB in the morning and 0.6 in the evening. That is 0.11 and 0.05 s of link, and took 2.0 and 1.5 s of "sending" | The median, which is 13 times its limit |
| Boots behind users' writes, on disks | 2,072 violations | The only broken promise |
| Fewer bytes for first visits | Item 3 | The ideal link's own tail |

The data path's speed is not on this list: no machine was short of cores or disk for want of a faster one. Make this table again once moving ahead and the faster data path are in, with the nodes' logs at `debug`.
