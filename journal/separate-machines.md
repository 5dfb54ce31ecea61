# Driving a cluster on other machines

## The problem

The checker compares instants from different desktops' processes: runs must not overlap, and a freeze is the gap from a stop on one node to a start on another. On one machine they share a clock.
On several they do not, and a test of stepped clocks rules out the time of day.

## Clocks

I weighed a ping protocol to each machine, and an agent on each that would relay and stamp events. The agent would lose its buffer in a power cut, with the report of a write that had been made. So desktops report straight to the lab over TCP.
Each event then shows an upper bound on its machine's offset, and the least of the last few seconds is the offset plus the path's least delay. No pings are needed. The offset is slewed by at most 1%, so that no two instants of one machine change places.
In a seeded test with 50 ppm of drift and up to 40 ms of queue, instants come within a millisecond.

## Rehearsals

Both used two sites of three 2-core machines, 40 ms apart, behind 100 Mbit/s, with the machines' default large MTU.

- A rush of 17 commuters: all arrived, freezes of 70 to 163 ms, and no violation. The set-up moved two desktops at a time, because the lab sized that work by its own cores. It now goes by the cluster's nodes.
- 198 moves through real power cuts of two nodes and of a whole site, two partitions, clocks stepped by an hour each way, and a replaced machine. All arrived, and 73,463 writes were read back.
  I gave the lab its list of faults too late, so it reported 27 unexplained stops. Each falls on one of those faults' nodes at its time, and the longest was 6.3 s.

## The three runs

The figures are in `docs/performance.md`. The three clusters ran side by side, each on its own capped path. `init`, `invite` and `join` made each at the first try, 30 nodes in under half a minute.

Two things went wrong before any figure was taken:

- The machines' root file system reports 252 GB, of which 24 are free. Placement keeps 5% of the size free, which would have left 11 GB a node. Each node got a volume of its own, as an operator's would have.
- A second run on one cluster broke off at its first boot. The lab used a desktop's name as its request's ID, and the site remembered that this request's desktop had been deleted. The IDs are now random.

### Why the whole rush missed

I expected about 97.5%: every first visit late, and every regular on time, as in rush-hour.toml. It was 63%. That scenario's rush lasts 26 s and a move is on time within 28, so a link that is twice overloaded still passes.

| Requested in the morning's second | 0 to 60 | 80 to 100 | 120 to 140 | 160 to 180 | 200 to 220 |
|---|---|---|---|---|---|
| Regulars' median wait | 1 to 2 s | 9 s | 22 s | 38 s | 53 s |

Least remaining first did its job: only three first visits ended before the regulars had. But regulars came at up to 2.75 a second, and a queue of them was served at 2.5 at best.
Streams carried 6.6 MB/s while it lasted, and 11.2 once only first visits were left. The machines' own counters showed 8 to 9 MB/s on the wire.

The evening was the workday's doing. Copying ahead ran at 8.1 MB/s for all 900 s, smallest first, so the largest standbys were never refreshed. No analyst was on time, and a regular's evening move cost 9.6 MB against 3 in the smaller runs.
I had also left the desktops' steady writes out of the day's bill. They are about 5 kB/s each, which for 525 is a quarter of the link, and in a shorter scenario hardly shows.

I guessed that each copy ahead idled the link while it connected, and had the next in line connect early (`connect-early.patch`, on 697493b). With 65 desktops on 24 machines and the same seed,
the night's copying took about 62 s with it and without it, at about 9 MB/s. That was one run of each, and I dropped it. The waste was in each stream's start, which lanes hide (`link-scheduler.md`).

Lanes came too late for these runs. One night and morning of capacity.toml with them, on new machines of the same sizes and the same seed, copied ahead at 10.3 MB/s against 8.9, and cleared the rush in 45 s against 52.
The night was cut to 200 s. That is 2.9 moves a second, just over the whole rush's peak, but the whole rush has not been run again.

The rest was found on one machine, with a model of this rush: the order of copies ahead, the ageing of first visits, and the sprints' parity (`link-scheduler.md`). The model has 97.6% on time.
It has no tunnels, no shared hosts and one queue at the bottleneck, and I never ran it on the build that had 63%. So it shows that the link suffices, and does not show that these machines would now pass.

### What "capacity" measures

Shortening the rush with the same 130 commuters, the last move ended after 50 to 52 s at every rate from 520 to 1,040 an hour. So the 650 an hour that is 95% on time says how large a burst fits in a deadline, and not what a link can keep up.
`docs/sizing.md` uses the time to clear the queue. Doubling the link cleared a burst 1.9 times as fast.

### The faults

The run was made twice, with the same list of faults. The first time, at 2a50372 and on seed 1, I forgot `--faults`, so the lab excused nothing and reported 259 stops and waits. All 1,430 moves arrived, and all 355,001 writes were read back.
Held against the list, 33 of the 259 were in the set-up, and at least 4 were waits of under 600 ms for a disk while downtown rebooted its desktops. The rest came with a fault. The second run is the one in the docs.

### Left open

Waits of 0.5 to 1.6 s for a disk, and two freezes of about 575 ms, came when a machine of 3 or 4 cores booted, churned or moved dozens of desktops at once. Where it was sampled, its cores were full or its host took over half a core.
Several nodes logged that their own daemon had been starved. I did not trace either freeze. Nothing gives the daemon priority over its desktops, or limits how many cutovers one node has at once.

## Many desktops on one machine

Small desktops can share a process on each node. A pair of sockets stands in for each one's pidfd, so the daemon's side hardly changed. A fifth of northlake.toml, 2,446 desktops on 27 nodes, took three cores and 5.5 GB:
all 692 moves arrived, p99 was 1.1 s, and the longest outage after a node's death 5.8 s.

## The whole rush with due times

At 322947d, on 18 machines downtown and 15 at home, the morning had 96.0% on time: every regular, and 5 of 26 first visits, where the simulator gives about 6.
The evening had 72.1%. The home nodes' `standby_quota` was left at half of a 22 GB disk, and 14 of the 15 passed standbys on or gave them up, with at least 6.8 GB still free.
A few of the late desktops were matched to those evictions, and not all. The second copy of each standby's memory takes about 16% more disk than 5ede9da needed, which may have contributed.
A default that evicts a standby which is certain to be used, while a third of the disk is free, is a poor one. [The default has been replaced](standby-quota.md).

## The whole rush again

At c663966, on 14 machines at each end, 1,030 of 1,050 moves were on time: every regular in both rushes, and 6 of 26 first visits. That is one move short of the goal. The other 20 first visits took 2 to 4.4 minutes.
I had planned 15 at each end, and could not get them all. One home site therefore had four nodes for its 173 desktops.

- **The disks held.** Beforehand I measured 377 MiB a desktop at each end, which is 198 GB of 300. It grew more than I had allowed for: the copies of memory doubled over the night and the workday, from churn and from garbage, in shares that I did not measure.
  The four-node site reached 19 of 22 GB a node. In the evening it gave up 31 second copies, and no node passed on or gave up a standby. Within each site, the nodes held the same number of replicas to within three.
- **Users changed gateway 580 times, against 733.** Most are by design. Each of 64 users connects, follows four moves to the new site, and each time then turns to the desktop's host. The rest of the 733 were false verdicts of silence, which have been fixed.
- **Booting still breaks the promise about disks.** There were 110 waits of 0.5 to 0.9 s, all in the 76 s of booting, and all at the four-node site. Two short trials had 2 and 5, also while booting. I did not trace them.
- **Deleting all 525 desktops at once stalled one daemon for 657 ms.** That came after the checked part of the run, so only that node's log shows it. I did not trace it.
- The check of the promises took about a minute and a half on four cores, and prints nothing meanwhile.

I also looked for work to cut at the keeper, in a profile of a rush on 8 cores. Loading took 0.36 cores, receiving 0.23 and storing 0.18. Most of the first and much of the last was the kernel's clearing of fresh pages, so I changed nothing.

## The faults again

peak-faults.toml ran beside that rush, at 427c629, on the 13 machines that I could get. Eight are too few for three home sites, so I made them two. A power cut was the killing of every process, followed within a second by a shutdown of the ext4 without its journal being flushed.
No machine was replaced this time; one came back with an empty disk instead.

All 1,430 moves arrived, and 98.3% were on time, against 91% with the last release. The lists of faults differ, so that is no fair comparison. I had timed the faults for rushes of about a minute, but first visits and faults stretched the first four to between 100 and 174 s.
So the last seven had no fault, and downtown's power cut found only 11 desktops there.

The 214 violations were all waits for a disk while booting, on the home sites' two-core machines. With the whole rush's 110, that makes booting many desktops at once the one thing that broke a promise in either run.
