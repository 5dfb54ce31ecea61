# Keeping a standby through the loss of a node

## The problem

With one of downtown's six nodes wiped before the morning, rush-wiped.toml's morning carried 670 MB against 305, and 90.5% of moves were on time.
With one dead, it was 482 MB and 95.8%. At true size one node's standbys are 70 minutes of the link. There were four causes.

1. A standby's memory had one copy, and a node deleted its copy as soon as the ledger named another keeper.
2. The disk had three replicas, and was sent again all the same. Placement preferred the last keeper, also when it had come back empty, and a writer makes its peers match itself.
   So the empty keeper emptied the two good replicas. A node that was chosen for its free memory did the same.
3. A move inside a site wrote the present memory into the copy that diffs are made against, so that copy matched no standby afterwards.
4. A node over its quota gave up the whole standby, whatever room the others had.

## A second copy, or parity

`go run ./experiments/parity` stores four stand-ins' pages each way, loses each node in turn, and counts bytes. One copy is 0.126 of the memory. The figures are multiples of that.

| | Disk | LAN, to refresh | LAN, to load | LAN, to mend |
|---|---|---|---|---|
| A second copy | 2.00 | 1.00 | 0 | 1.00 |
| Two halves and their parity | 1.80 | 2.00 | 0.50 | 1.49 |
| One parity for four desktops | 1.57 | 1.00 | 0 | 2.45 |

On paper the parities take 1.5 and 1.25. But a parity block is as long as its longest page, and over half of all pages are zeros or in the image, and take nothing.
Halves then save a tenth, and put the LAN into every load and every diff. A shared parity saves a fifth, which is 2% of a desktop's disk at Northlake's sizes. For that it needs
five nodes, mixes users' data in a file that no one erasure can remove, and must be rebuilt whenever any of four keepers changes. With either, a move that meets a dead keeper
first waits for a reconstruction. A second copy is ready to load.

It lies at the heir, the node at which the ledger already keeps memory for the desktop. So the copy is where the desktop would go, no new field or command names it, and the same rule
keeps a running desktop's base for diffs through a failover. Heirs used to be chosen afresh at each request and each arrival. They now stay, or half of all arrivals would copy a memory.

## How the second copy follows

Passing on each batch as it arrives would have tied a move to a second disk, and stored each version of a hot page twice. So the keeper offers its copy from time to time, and the heir
takes what differs, by the descent of hash trees that the WAN uses. A first copy, a change and a repair are then the same code. For 8 GiB, stored in 1.2 GB, a whole copy took 6.1 s and a
change to 1% took 0.55 s, opening the heir's copy included (`BenchmarkMendAtTrueSize`, one process, a busy machine). In a profile of the evening rush, both ends together took under 2% of the daemons' time.

Copies are ordered by the time of their last change, which goes into the store's stamp. Nothing takes from an older copy, so an empty keeper cannot empty its heir. That needs no agreement,
because a wrong order costs only bytes: the sender compares hashes before it believes anything.

For the disk, the ledger already knew how to say "a replica, but not yet filled". A standby's new replicas now begin so, and only a filled one may keep. If the desktop must come to another node,
a filled one keeps it until that node is filled too. A property test of drains, losses and requests found that a drain threw a standby away when too few nodes were up to place it. It now waits.

## What went wrong on the way

- **A drain said "empty" too soon.** The heir had been level once, with a copy that was still empty, and the next offer was 5 s away. A drain now waits for the present copy.
- **The guess at its disk was 7%, and it took 16%.** The guess was from the sizing formula, which counts overlays as incompressible and due for compaction. In rush-wiped.toml the overlays' replicas took 15 GB,
  and the copies of memory went from 3 to 6. On a machine with 24 GB that filled the disk: eight moves were refused in one run, and in the other the desktops' writes stopped.
  Second copies now give way as a disk fills, running desktops' first. In the same runs the free space then never fell below 2.7 GB.
- **Moves waited for repairs.** A destination opened no attempt while any peer was being filled, which after a node's loss is a whole disk, behind all the other repairs. It now goes on with two replicas, as it does while a node is down.

## The rush with a fault

Each run had an 8-core virtual machine to itself. The machines differed, and some changed over the hour, so the table gives how long the unshaped set-up `yesterday-in` took, as a measure of speed.
Every run since second copies began to give way is here. The goals are 98%, and 340 MB with a wiped node or 360 with a dead one. With no fault, the morning carried 305 MB at 5ede9da.

| Build | Run | Set-up | On time | Morning | Violations |
|---|---|---|---|---|---|
| "Give up second copies of memory as a disk fills" | killed, seed 1 | 57 s | 98% or more | 308 MB | 0 |
| | wiped, 1 | 69 s | **94.2%** | 310 MB | 0 |
| With two loads at a time, and a profiler running | killed, 1 | 52 s | 99.2% | 289 MB | 0 |
| | wiped, 1 | the same machine as above | **72.5%** | 340 MB | 0 |
| "Put off second copies while a node is short of cores" | killed, 2 | 49 s | 98.3% | 306 MB | 0 |
| | killed, 3 | 40 s | 99.2% | 248 MB | 0 |
| | wiped, 1 | 68 s | **85.0%** | 326 MB | 0 |
| | wiped, 2 | 62 s | **97.5%** | 322 MB | 0 |
| 100162a | wiped, 1 | 48 s | 98.3% | 304 MB | 0 |
| | wiped, 3 | 44 s | 100% | 246 MB | 0 |
| | killed, 1 | 61 s | **85.0%** | 326 MB | 0 |
| 100162a, with loads not paced | wiped, 1 | 64 s | 98.3% | 292 MB | 0 |
| fb2d6f2, with loads not paced | wiped, 1 | 77 s | 98.3% | 293 MB | **1** |
| | wiped, 2 | 80 s | **97.5%** | 322 MB | **1** |
| | killed, 1 | 69 s | **41.9%** | 244 MB, with many moves cancelled | **9** |
| | killed, 2 | 74 s | **95.8%** | **381 MB** | 0 |
| | killed, 3 | 72 s | **95.8%** | 320 MB | **2** |

The bytes are solved: a fault now costs the uplink about nothing. Whether the rush is on time follows the machine and not the fault. Every run with a set-up under 60 s met its goals, and with paced loads no slower one did.
There, all eight cores were busy, and regular commuters took 30 to 50 s to send 1 MB. No run without a fault was made on a slow machine, so what the repairs add to that is not known.
Even on a fast machine there is little to spare, since 98% allows two late moves, and two first visits can be late for the link alone.

A load of 0.4 s took up to 20 s, with up to six on each node, so a node now does two at a time. That helped on a fast machine, where the slowest regular commuter went from 25 s to 10, and not on a slow one.
The slow one's profile showed why: loads had 6% of the daemons' time, because they are paced, while the moves that waited for them kept the machine short of cores. Second copies had 10%, and now wait for a calm moment.

Not pacing those loads (`experiments/variants/unpaced-loads.patch`) first looked like the answer, with 98.3% on the machine that had given 85%. Five more runs, on a later build and slower machines, had violations in four.
No paced run of the rush was made on that build, so the patch may not be the cause. But a late move is better than a broken promise, and it was left out.
It made no difference to stampede.toml on one machine, which missed its goals either way: 122 violations and 84.6% arrived with it, and 116 and 84.4% without.

The worst of those runs showed a loop. Starved nodes declared themselves ailing in turn, each standby went to whichever node was well, and its move waited while that node was filled: 553 such waits.
An ailing node that has the standby now comes before a well one that has not. That has a test of the ledger, and no run of the rush yet.

## Drains

Four nodes were drained, killed and brought back in turn, with four standbys of 64 MiB and two running desktops on them, and copying ahead on. The uplink carried 183 kB, both ways and with the commands,
which is 0.07% of the standbys (`TestDrainingEveryNodeInTurnCostsTheUplinkUnderAHundredthOfItsStandbys`, at 100162a). The desktops were idle, so that nothing else had to be sent.
