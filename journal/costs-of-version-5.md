# What the fixes since 044f7a6 cost

Each bug's file has its own cost. These are the ones that a user or an operator could notice.

| Fix | Cost |
|---|---|
| [The check of memory in the pause](checking-memory.md) | About 40 ms more freeze at 256 MiB |
| [One thread for an emulated guest](bugs/two-processors-run-stale-code.md) | One core for all its processors, and a slower catching up after a move |
| [Keys that wait for the guest](bugs/slow-guest-loses-keys.md) | 8 keys a second for 2 s after an emulated guest's move |
| [Two copies of each layer](layer-copies.md) | An image's first move to a site waits for a copy across the LAN, and is refused without one. A site's drain can wait for a silent site |
| [Lost sites that are off count as silent](bugs/true-word-wakes-fenced-site.md) | With half of the sites silent, users, recoveries and desktops that have standbys wait until enough answer, or all are said to be off |
| [A checkpoint without the source's host](bugs/source-crash-leaves-no-checkpoint.md) | One more entry in the source's ledger during each freeze, for which nothing waits |
| [Swapped disks](bugs/swapped-disk-boots-unnoticed.md) | Two newer disks that are put back after a restored site's boot need `site recover` |
| [Generations of users](user-generations.md) | One more round trip for a create or an assignment |
| [Private loopback ports](bugs/loopback-open-to-all.md) | Up to 10 ms for a new connection, and none through NAT that changes the source |
| [Deletions after a restore](bugs/restored-deletion-runs-out.md) | They wait for an operator, as they do after an only site's power cut |
| [A second sync](bugs/rot-taken-for-torn.md) | [Each write](#a-write) takes about half as long again |
| [The lease between sites](site-lease.md) | Desktops with standbys pause after a cut of 51 to 60 s, and a recovery waits for 63 s |
| [Witnesses](witnesses.md) | After a whole restart, boots wait for other sites or an operator |
| [The review of a restart](witnesses.md), among two or three sites | One silent site is enough for that wait. 044f7a6 booted, and let users in once a registrar had answered |
| [Late listeners](bugs/late-listener-boots-old-disks.md) | After a power cut, an only site of four waits for its fourth node, and a site of three while both its listeners are silent, until `site recover` |
| [Logbooks](logbooks.md) | A sync a second on each node. A desktop with two bad disks waits for an operator |
| [No pause on busy cores](bugs/busy-cores-long-freeze.md) | Moves and drains of such a node wait |
| [Indexes in memory](bugs/cold-index-freezes-daemon.md) | RAM of 1.6% of a node's images |
| [Signed calls](signed-calls.md) | About 0.2 ms and 800 bytes a call |
| [Outward flows](guest-flows.md) | A process for each guest with flows, whose old ones cross the WAN twice |
| [Revocation in a cut](bugs/revocation-misses-cut-off-site.md) | A site that is cut off for a minute keeps all its users out, as does either of two while the other is down, until an admin overrules that |
| [Fenced losses](bugs/declared-lost-site-still-runs.md) | A loss of half the sites needs `--switched-off` [for each](bugs/true-word-wakes-fenced-site.md) |
| [Two voters that reboot](bugs/two-old-ledgers-no-review.md) | Their site's desktops wait for other sites or an operator |
| [Standbys that a snapshot may have forgotten](bugs/forgotten-standby-after-move.md) | A desktop that moves after a power cut lists each site that is still silent, for good |
| [Guesses at a user](bugs/split-delete-keeps-leavers-token.md) | One whose old desktop is deleted behind a cut needs a new token |
| [Clients' order](bugs/loopback-reorders-clients.md) | A closed client with over 16 KB of input holds the next up for a round trip, or for 2 s |
| [Data before a reset](bugs/outward-answer-cut-by-reset.md) | A reset can be 10 s late |
| [Remembered cutovers](bugs/forgotten-cutover-resumes-source.md) | One more ledger commit before each pause |
| [Ailing replicas](bugs/second-fault-in-cutover.md) | A move inside a site waits for its third |

## A write

`go test ./internal/storage/store -bench Synced` ran on each side in turn, on a virtual machine of 32 cores that did nothing else. It times one replica's append and sync.

| Runs 1, 2 and 3, in µs | 044f7a6 | 3e6093b8 |
|---|---|---|
| 4 KiB | 220, 206, 182 | 372, 295, 301 |
| 1 MiB | 1,412, 1,363, 1,315 | 1,577, 1,469, 1,357 |

## The rush hour

`driftdesk lab run scenarios/rush-hour.toml --seed 50101` ran on each side in turn, on a virtual machine of 32 cores that did nothing else. Its host starved the first pair of runs, and the first was ended after 560 s.

| Runs 1, 2 and 3 | 044f7a6 | 44d2f795 |
|---|---|---|
| Violations | unknown, 0, 0 | **807, 59, 47** |
| The longest wait for a disk, ms | unknown, 359, 297 | **3,186, 1,466, 1,323** |
| On time, of 120 | unknown, 119, 119 | 118, 119, 119 |
| The median freeze, ms | unknown, 70, 62 | 129, 111, 98 |
| The longest freeze, ms | unknown, 147, 141 | 345, 176, 179 |
| The regulars' p99, s | unknown, 2.67, 2.66 | 9.09, 2.88, 3.00 |
| The daemons' CPU, s | unknown, 1,907, 1,710 | 2,465, 1,722, 1,717 |

**The violations were a regression.** Those that were read are waits for a disk as the desktops first boot, with all nodes on one disk. So I ran the scenario's set-up alone:

| Build | Violations in each run | Seconds |
|---|---|---|
| 044f7a6 | 0, 0 | 44, 43 |
| 3a31ec5a | 10 | 63 |
| ce84d19c | 0 | 62 |
| 0039a391, with the released pacing of boots | 47 | 63 |
| 791d9421 | 9, 12 | 65, 61 |
| 791d9421, with the released pacing of boots | 40, 39 | 67, 65 |

On a second machine, in turn, 044f7a6 had 10, 0 and 0, and the last row's build had 8, 8 and 15.

My first guess was [the change to boots](bugs/one-writer-starves-boots.md), and undoing that did not help. The set-up is already slower at 3a31ec5a, whose only change to the disk's load is that layers are checked past the page cache.
That [was the cause](bugs/shared-layers-read-by-every-node.md). With it mended, and with the second sync, the set-up ran in turn again. 044f7a6 had 1, 0 and 0 violations, and had booted after 40, 23 and 18 s. 3e6093b8 had none, and took 25, 33 and 25 s.

The whole scenario then ran in turn, with the same seed. 044f7a6 had 0, 1 and 0 violations, and 85580e50 had none in three runs.

With seed 50301, the scenario and the write's benchmark later ran in turn again. Freezes are longer in every pair, and I have not traced how much of that is each fix's.

| Runs 1, 2 and 3 | 044f7a6 | 18b3f837 |
|---|---|---|
| Violations | 0, 0, 0 | 0, 0, 0 |
| On time, of 120 | 119, 119, 119 | 119, 119, 119 |
| The median freeze, ms | 58, 68, 76 | 103, 99, 112 |
| The longest freeze, ms | 147, 159, 144 | 199, 185, 200 |
| The same with the set-up's moves | 168, 159, 144 | 241, 266, 322 |
| The longest wait for a disk, ms | 414, 314, 206 | 489, 389, 352 |
| The daemons' CPU, s | 1,856, 1,713, 1,796 | 1,739, 1,785, 1,822 |
| A write of 4 KiB, µs | 192, 240, 257 | 355, 362, 401 |
| A write of 1 MiB, µs | 2,528, 1,538, 1,458 | 1,541, 1,639, 1,480 |

After the last fixes that touch writes or the freeze, they ran in turn with seed 50401. The first run of c8424ac3 is not valid: its shaper was 18 ms late, and its processors waited 1,317 s for their host's, against 30 to 154 s in the others.

| Runs 1, 2 and 3 | 044f7a6 | c8424ac3 |
|---|---|---|
| Violations | **8**, 0, 0 | 0, 0, 0 |
| On time, of 120 | 120, 120, 120 | **95**, 120, 120 |
| The median freeze, ms | 71, 65, 64 | 141, 105, 112 |
| The longest freeze, ms | 149, 147, 150 | 445, 184, 191 |
| The same with the set-up's moves | 149, 147, 150 | 445, 254, 247 |
| The longest wait for a disk, ms | 558, 263, 285 | 254, 212, 226 |
| The daemons' CPU, s | 1,916, 1,765, 1,812 | 2,175, 1,900, 1,993 |
| A write of 4 KiB, µs | 218, 239, 170 | 335, 314, 421 |
| A write of 1 MiB, µs | 3,004, 1,473, 1,167 | 1,610, 1,463, 1,928 |

## With the ledger's entry in the freeze

`rush-hour.toml` ran again in the same way, with seed 50401, after [that entry](bugs/source-crash-leaves-no-checkpoint.md) was added. All 120 moves were on time in each run.

| Runs 1, 2 and 3 | 044f7a6 | a02f687b |
|---|---|---|
| Violations | 0, 2, 1 | 0, 0, 0 |
| Median freeze, ms | 87, 81, 80 | 117, 109, 114 |
| Longest freeze, ms | 155, 154, 145 | 225, 195, 183 |
| A write of 4 KiB, µs | 202, 202, 182 | 348, 293, 348 |

The first run of a02f687b missed the goal for the 99th percentile of freezes, with 212 ms against 200. The violations are waits for a disk while the lab's own was slow, so their absence proves no gain.

## The whole city

`driftdesk lab run scenarios/northlake.toml --seed 8009` ran on each side in turn, on a virtual machine of 32 cores that did nothing else.

| Runs 1, 2 and 3 | 044f7a6 | 0f1eaa5d |
|---|---|---|
| Violations | 2, 1, 0 | **260**, 0, 1 |
| The whole run, s | 427, 417, 413 | 489, 484, 478 |
| The machine's CPU, s | 7,666, 7,251, 7,212 | 9,866, 9,807, 9,861 |
| The morning's commuters: median freeze, ms | 48, 48, 49 | 51, 53, 51 |
| Their longest freeze, ms | 108, 195, 98 | 114, 115, 108 |

The violations that I read are waits for a disk of 503 to 687 ms. In the run with 260, the first and the last came 0.3 s apart, and the lab's own disk took up to 984 ms to sync a block. So neither side passes every time.
The set-up takes about 70 s longer, and I have not traced that or the CPU.

## A busy virtual machine

`TestAGuestsOwnServicesLastThroughTwentyMoves` ran once on each side, at the same time, each on three cores of a busy machine. Both sides pass 500 ms there, and the wait that a user sees has grown.
I have not separated the single thread's part in that from the check's.

| Over 20 moves, in ms | 044f7a6 | 38fd10d5 |
|---|---|---|
| The reported freeze | 496 to 610 | 428 to 564 |
| What a move added to an echo | 323 to 515 | 447 to 965 |
