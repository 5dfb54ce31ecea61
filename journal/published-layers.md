# Sending a patch once

On a real Debian desktop, a patch day's disk cost a move 272 MB, or 512 if the guest never trims. Nearly all of that is the same public files for everybody.
A transfer could refer only to the desktop's own image. Hiding the operator's patched disk inside that image had shown a floor of 38 MB.

"The model" below is a throwaway program that played raw disks and memories through the product's catalog and codec, at level Good in batches of 1,024.
For the old behaviour it gave 269 MB where a real move sent 273. Real moves are from `experiments/patch-day`. The machine's load was 20 to 75 on 32 cores.

## What each change gains

The model, on Debian 12's security updates (69 packages) for a guest that trims. Each row adds to the one above.

| | MB | Core-seconds of search |
|---|---|---|
| As before | 269 | 1.0 |
| Whole blocks from the published layer | 38.0 | 0.2 |
| Splices from the layers' sketches | 35.6 | 0.3 |
| Following a splice into neighbouring blocks | 35.3 | 0.4 |
| [Recoding gzip](recoding.md) | 3.3 | 2.0 |
| Sketches of half the size, as shipped | 3.8 | 1.8 |
| With nothing published: splices from the old image's sketch | 185 | 2.8 |
| and recoding | 176 | 5.0 |

I expected splices to give 7 MB, as an earlier model had. They gave 35, because this image has no zstd, so its initrd is gzip.
Debian 13's updates were tuned on in no way, and tried only in real moves: 355 MB became 1.8, and without trims 652 became 1.9.

## How the two ends agree

A batch names a layer by 31 bits of its hash, and the receiver lists the layers that it can read, by 64 bits, before its welcome and at each change.
I first meant to number the layers once for each session. But the layer that matters most arrives while a copy is already waiting with its session open, and names need no renumbering then.
A receiver keeps each offered file open, so removal cannot break a batch under way. Rot ends the session, and the next offer leaves the layer out until it is mended.
Fetching the bad block inside the session would save that restart, but would add a wait on the LAN to the decoder.

Between sessions a sender assumes that the receiver has every layer. With the last offer instead, a copy would be priced at the whole patch, wait for idle time, and never open the session that corrects it.
The wrong guess costs one more look.

`desktop import` lists a user's disk as an image for a moment, so names of that form are left out. A layer that the operator lists under a name is public even if some desktop was imported from the same file.

## Indexes for a terabyte

Twenty images of 60 GB are 293 million blocks, so 1 GiB is under 4 bytes for each. Their own hash tables are 15 GB, and a miss in each of 20 is a read from disk.
A filter of all blocks would fit, but would find nothing that has shifted, and would have to be rebuilt as images come and go. So I took sparse indexing: a sample finds one block, and locality the rest.

A sketch is the start of a hash table whose bucket rises with the anchor's hash. Any prefix of it is a sample on which a page and the layer agree, so the budget only decides how much of each file is touched. Nothing is loaded or sorted.
A batch is searched in a layer's exact table only once a sample of it has hit there.

| Sketch, for each block | Patch before recoding, MB | Unpublished patch | A first visit |
|---|---|---|---|
| 128 bytes | | | 128.4 |
| 64 | 35.3 | 176 | 128.6 |
| **32** | | 181 | 128.8 |
| 16 | 35.5 | | |
| About 1, and no table in memory | 36.6 | | |

`BenchmarkTwentyLargeImages` has whole indexes and sketches, with holes for most blocks, on a tmpfs. After 120,000 pages it had 559 MiB more resident. A new page cost 21 µs with its encoding, and a shifted one 25 µs and 17 bytes.
Opening all twenty took 16 s in the background, which is the hashing of their indexes that a start already did. From a cold disk that is 15 GB of reads, which I did not time.

At first each of a lab's 21 nodes sketched the same base, for 42 core-seconds a run. The lab now does it once, beside the shared layer.

## Rollouts

A layer had only idle time. I proposed to raise it once senders had seen it match, but a patch is published before anybody installs it, when there is nothing to see.
So it goes first if eight travelling desktops might install it. The price is that a large new version of their image holds up copying ahead too, once.

## Fast links

I thought that a deadline for each batch, its time on the link, would keep the search from slowing a move. It did not: the parts of a batch start together, before the deadline, and the search is in the serial stage.
At 1 Gbit/s an unpublished patch took 7.1 and 7.2 s with the search and 4.9 and 5.0 without, although it sent 385 MB and not 528. At 500 Mbit/s, without recoding, one run of each was about even, at 9.4 and 9.1 s. So splices now stop above 400, and recoding above 200, which is an estimate from its cost.
The deadline stays for starved machines: at a load of 66 the published patch took 12 MB and not 5.5.

At 100 Mbit/s, with the source's three nodes on two cores, that move sent 383 MB in 34.8 s, and bd0bd81 sent 522 in 47.1. Both are 88 Mbit/s from request to arrival.

## A first visit: missed

Four times QEMU's speed needs about 105 MB. The model's office desktop went from 135.0 MB to 133.8 by following splices, and to 128.4 with the image's sketch.
Nothing else in the search moved it by 0.3%: twice the reads, four times the index, splices of at least 48 bytes, or 10 or 22 different bytes in place of 16.
Indexing the image's blocks that are in memory, which read the whole memory after each arrival, then gained only 0.1 MB, so it went. Level Best gives 118.5 for six times the CPU. What is left is the programs' heaps.

[A coder for those](heap-coder.md) has since brought it to about 100 MB.

## Prices

Dry runs and the schedulers' estimates counted only whole blocks. They now search their sample as a long round would. Three things made that more than one call.

- A lone block of a gzip file cannot be recoded, since its code is some blocks earlier. So a sixteenth of the sample's bare blocks are tried again behind the 23 before them, and their saving stands for the rest. A 35 MiB initrd was forecast at 35 MiB, and now at 5.3, where moves sent 4.0 to 6.2.
- The standby's blocks were indexed only once a round began. A price now begins that work, which is then taken off the round's, so that a copy that waits for hours does not index the whole overlay. A dry run waits up to 3 s for it, and a schedule not at all.
- A move whose bytes are few after splices would pass for a short one, which has no splices. So the policy still sees the plain size, and only the queues see the smaller.

## A starved node

At a load of 90, six moves of the published Debian 12 update sent 9, 3, 23, 28, 7 and 3 MB. The two large ones are about the size of the initrd, and I take them for the batch's deadline, which gave a block only the 768 bytes of a page of memory.
A block now has its whole size. That case has not been run again, and an initrd alone did not show the fault.

A lower price makes for larger batches, which a starved node's deadline can cut short. At a load of 88 the 35 MiB initrd took 4.3 MiB four times with the old prices, against the 4.0 to 6.2 above.

## A patch day with the longer search

Debian's 69 security updates, of 200 MB, cost 7bebcf16 9 MB with trims and 28 without, at a load of 90. With the longer deadline for the search, on twelve cores of its own, 656469f3 sent 4 MB for each.
The same moves on an image that itself holds the patched disk sent 4 and 3. The load and the deadline both differ between those runs, so neither is shown to be the cause.

## What is matched, and the limits of the search

| Content of memory or disk | What is sent |
|---|---|
| A block that a published layer has, at any place | A reference |
| A stretch of such a layer, at any offset | A reference, and the bytes around it |
| On disk, a large gzip file that is nearly one of a layer's, such as an initrd | The differences |
| A stretch of what the desktop's own standby holds, even if the desktop has since replaced it | A reference, and the bytes around it |
| Another desktop's data, or the disk that another desktop was imported from | All of it, since the size of a transfer would tell one user about another |

- `move --dry-run` and the schedule search a sample. They miss what a move's own pages have in common, and so err on the high side, the schedule by up to twice on a first visit.
- A node reads each new layer once to make its **sketch**, an index in the data folder's `sketches` that takes 0.8% of the layer and at most 64 MiB. Until then it finds only whole blocks there.
- All sketches together use at most 512 MiB of RAM. With a terabyte of layers, files of a few blocks are often found only if they have not shifted.
- A node keeps replaced blocks for up to 64 MiB of memory for each desktop, and 256 MiB in all, until they have been sent. A restart of its daemon drops them.

## Once indexes were in RAM

A mapped index had let a hung disk freeze a daemon, so every open layer now has its index in RAM. The budget for tables, and the probes of large layers' files, were then only a slower way to the same answer, and one that could hang. They are gone.
The 559 MiB above no longer holds: twenty such images take their 15 GB of indexes with or without the catalog.
