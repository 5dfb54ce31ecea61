# What the daemons spend in a rush

## The problem

[busy-cores](busy-cores.md) ended with a flat profile and no plan. On eight slow cores, day-crowded.toml's morning left 0.1 to 0.3 cores idle, and the share on time was anything from 49 to 92%.
The profile looked flat because I had read it by function. Sorted by the goroutine that each sample belonged to, it had a shape. This is 8a966ab, in the busiest 20 s of that morning.

| Work | Cores, of the daemons' 4.96 |
|---|---|
| Loading standbys into new processes | 0.77 |
| Senders: scans, rounds, and the audit of what a desktop left | 0.66 |
| The Go runtime's scheduler and monitor | 0.44 |
| Bringing heirs' second copies level, at both ends | About 0.35 |
| Datagrams, and the ordered lanes' writes | 0.36 |
| The lab's reads of each disk before and after a move | 0.28 |
| Garbage collection | 0.26 |
| Indexing memory for splices | 0.10 |
| Gauges, which look for runaways | 0.07 |

Counting messages told more. At night, with every standby fresh, the cluster made 20 refreshes a second. Each carried 300 pages in 90 kB, and cost about 70 ms of CPU and 70 demands and grants.
In the morning those went on, since every desktop that has just arrived begins to copy ahead to its home over the idle direction of the link. Nobody needed any of it for eight hours.

## What changed

| Change | Why |
|---|---|
| A push lists the pages that have changed since the last one | The heir found them by descending the hash tree. CBOR encodes an array of hashes by reflection, a byte at a time, and that was over a third of a push. A heir whose root is not the listed one still descends. |
| A push waits up to two minutes on a strained node, each by its own clock | The old rule had one clock for the node, which ran out after 30 s. So all pushes came back at once, halfway through a rush of 56 s. |
| A gauge takes no samples until a desktop changes half as many pages as the link could carry raw | Every move read 4 MiB to price a runaway that it could not be. |
| Demands and grants are arrays, without their fields' names | They took 2% of the crowded link. A demand went from 215 bytes to 122. It costs 8 microseconds more to encode and decode, since the library cannot decode into a list of pointers. |

[lab-cost](lab-cost.md) has the stand-ins and the shaper, and [late-moves](late-moves.md) the larger refreshes, which removed most of the 20 a second.
With my changes and the first of those on the lab, the next full runs on the same machines had 92.1% for day-crowded and 77.9% for day-churned, with no violation. I did not measure the changes one by one.

## Wrong guesses

- I expected the search for the link's real rate to mistake a starved shaper for a queue, and to hold the link back. A timeline showed it at 98 to 100% throughout.
  The link was only 84 to 92% used in a rush for another reason: one or two cutovers were always open, and each held an eighth of it or more for a few kilobytes.
- I let a desktop's first copies ahead do without splices on a strained node, to save reading all its memory into the index. Blocks that went meanwhile never entered the index, so a downloaded file crossed the link twice.
  A test showed that on a busy machine, and I took the rule out. The day files' figures at 427c629 still had it, where it saved at most 0.1 cores.
- To shorten the experiment I made the night unshaped. Nothing is copied ahead in such a phase, so those four runs measured only first visits.
- Two of the first changes did less than I expected, because they wait for a desktop to be kept waiting. Moves slow down well before that. 3ba52f6 also counts a busy machine on which moves are ending.

## A rest in place of a ban

The rule that puts off all copying ahead in a rush also withdraws copies that were queued, and I saw it leave the link a third idle for 20 s.
`experiments/rush-cost/rest.patch` replaces it with a rest of 15 s between one desktop's refreshes. I compared the two on a short night and the morning, squeezed onto three cores so that the rules would act.

| | On time, % | Violations |
|---|---|---|
| The ban | 21.3, 39.0, and one run that had not ended when I stopped it | 483, 25 |
| The rest | 11.6, 33.5, 0 | 23, 3, 5,581 |

Three cores were too few for either, and on five the ban had 94.5% where 95.1 is the most possible. So this decides nothing, and the ban stays, with 3ba52f6's narrower rule beside it.
It does show that the edge is still sharp: between five cores and three, the morning goes from nearly perfect to breaking promises.

## Left alone

- A receiver wakes for each TCP segment of a frame, about 900 times a second on a downtown node. `SO_RCVLOWAT` would cut that, but only from beneath TLS, where the length of a record is known.
- Each datagram is written by a goroutine of its own, so that a full socket or a slow name server cannot hold up the event loop.
- Loading and auditing go by the size of the memory, and are what make a move's checksums mean something.
- With a fifth more commuters than day-crowded.toml, a small machine had 79.6% on time where the simulator has 89.3%. I took no profile of that run, so I don't know how much of the gap is CPU.
