# Fast writers on a busy machine

## The problem

After the move's core and policy were rewritten, freeze.toml missed every goal on a machine of 8 cores: a freeze of 204 ms at p50 and 311 at p99, and a move's p99 of 35 s.
Two runs of each build had suggested that 5ede9da was no better there, and so that the machine was too small. Both halves of that were wrong.

The runs below are of five shuttles and seed 1, on two virtual machines, A and B. Their speed varies by the minute: the same build gave 3.1 s and 2.1 s on A, six minutes apart.
So a row's place among its neighbours says more than its figure, and rows that are marked as a pair ran one after the other. Each cell is the mean of the office desktops' moves, the mean of the browsers', and the daemons' CPU for each move.

| Build | A | B |
|---|---|---|
| 5ede9da | 3.8 s, 5.2 s, 6.3 core-s | 6.8 s, 10.1 s, 8.5 core-s |
| 8a966ab, which missed | 4.1 s, 9.2 s, 8.1 core-s | 9.3 s, 23.7 s, 14.7 core-s |
| One hash at each end, and a cheaper stand-in (a pair with the next) | 3.9 s, 7.3 s, 8.1 core-s | 5.4 s, 10.8 s, 10.0 core-s |
| Sprints go before other threads | 2.6 s, 4.2 s, 6.9 core-s | 5.1 s, 9.2 s, 9.3 core-s |
| Sprints across attempts, fewer idle rounds, hashing in place (two pairs with the next) | 3.1 and 2.1 s, 5.2 and 3.3 s, 6.7 and 5.5 core-s | 2.4 and 2.4 s, 4.2 and 3.6 s, 6.2 and 5.9 core-s |
| No background work while moves end | 2.1 and 2.0 s, 3.2 and 3.3 s, 4.7 and 4.5 core-s | 1.8 and 1.4 s, 2.7 and 2.0 s, 4.5 and 3.7 core-s |
| As it was kept, with the changes to the schedule | 1.9 s, 3.2 s, 4.6 core-s | 1.8 s, 3.3 s, 4.8 core-s |

## Where the cores went

I expected the sprints to be the cost, since a browser sends thousands of pages in each. They were a twentieth of the machine. Storing standbys was 8%, passing them to their heirs 8%, and copying ahead about 10%.
The heirs' copies were new since 5ede9da, and were most of the regression. A page with eight changed bytes takes the link 3 µs. It took the nodes about 100 µs, since four of them store it.

Hashing each page once at each end, in place of twice, changed nothing that could be seen by itself. What mattered was that a sprint took three times its CPU time, waiting for a core.
A browser writes to about T^0.8 distinct pages in a time T, so sprints settle at a size that goes with the fifth power of the time that a page takes. That is why the file passed easily on one machine and collapsed on the next.

## What was changed

| Cause | Change |
|---|---|
| A sprint's thread waited behind the daemon's bulk work | It has a nice value of -10, at both ends. `pacing.md` rejected a lower priority for bulk work, since a starved thread holds up the runtime. A higher one for a few milliseconds starves nobody, and it is kept to half of the cores |
| An attempt lapsed after 1.5 s, and the move went back to the stream. Its next attempt began with 10,000 pages again, and lapsed too | Sprints go on through the first three gaps between attempts |
| While the memory was loaded, which took 1 to 4 s, the hot pages were sent five times a second and hashed four times more for the gauge | Those rounds are up to a second apart, by their pages. The gauge stops at the first short round |
| Background work gave way only once a desktop or the control plane had waited. They seldom do, since the kernel runs a thread that wakes before one that is busy | Some of it also waits while moves end and over half of the cores are in use |
| One burst of writes counted as outpacing sprints for good, and the move then paused with ten times the last delta | The first time is forgiven |

In the experiment, all copying ahead waited while a node had moves. That would cost a crowded link its evening, so only refreshes that take the nodes longer than the link wait.
A heir's first copy does not wait either. When it did, two tests that lose a keeper just after a move took four times as long, which showed that the standby was unguarded for those seconds.

## The link was the other half

With more cores to spare, a browser's first round still took 5 to 9 s for 6 MB. I blamed the pacing of bulk work. A log of each round showed that it had no grant for most of that time.
The file's requests come within 10 s and need 85 MB, which is all that the link carries, so the shortest went first and a browser waited for every office desktop that asked after it.
Its hot pages changed again meanwhile. Even the simulator, which has cores to spare, had a slowest move of 6.5 s.

| Simulated, seeds 11 to 14 | Mean move | Each run's p99 |
|---|---|---|
| Before | 1.51 s | 5.8, 5.4, 4.7, 5.4 s |
| A cutover holds a sprint's size or its floor, and not both | 1.45 s | 5.5, 5.4, 5.0, 4.4 s |
| And a new move counts as up to 25 times as long, for 4 s | 1.45 s | 4.7, 4.9, 4.3, 4.3 s |
| **Or as longer by up to a second of the link** | 1.44 s | 4.4, 4.8, 4.3, 4.4 s |

The factor let a move of 1.3 GB hold up one of 60 MB, which a test of the order caught. With it, the simulated day files were level or up to a point better.

## The result

Seven whole runs on seeds 11 and 12, while I was still changing things, had a freeze p99 of 215 to 252 ms on A and 255 to 278 ms on B, and a move p99 of 4.6 to 7.2 s. Three of A's four met every goal.
Seeds 1 to 3 were kept for the end, and none of their six runs did: `docs/performance.md` has them. Each missed by a tenth at most. The daemons' CPU for a move had risen from 4.3 to about 5 core-s on A by then.
I did not find out whether that was the machine, or other changes that had landed meanwhile.

## What is left

Most freezes over 220 ms meet a full queue on the link, which adds 45 ms to the last delta and as much to RELEASE. The other tenant's 15 Mbit/s are found only by that queue.
I blamed a move's first sprint, which goes at the link's full rate before other flows have made way. The commit "Pace a move's first sprints at its grant" tried that, and was taken back.
In whole runs of seed 11, 5 and 18 freezes on A and B were over 200 ms with it, and 6 and 17 without.

On the slower machine the rest of the tail is browsers that pause with 3,000 pages, which take 50 to 75 ms to scan and encode. They have waited 2 s for a better moment by then, and their moves have no more time to spare.

Four pauses in 720 were abandoned at 250 ms. In the three that I read, the last delta was applied 230 to 250 ms after it left. I suspect a lost sprint whose repair was lost too, but none came while I logged that.

## The other scenarios

They had not been run since the rewrite either. northlake.toml and thirty.toml met their goals at 8a966ab, on a large machine at a load of 60 to 110.
true-size.toml missed both returns there, at 47 s and 18 s. Its stale return spent 10 s waiting for the lab to hash the last move, as in `true-size.md`. I did not find what the fresh return waited for.
A later run on that machine met every goal, at 43.7 s and 2.1 s.
With an overlay of 512 MiB on a small machine of its own, the returns took 39.3 s and 1.1 s, against 34.8 s and 1.5 s at 5ede9da. The rounds took the same time, and the difference was that wait: 8 s against 3.5.

A host keeps up to twice the memory that it did after a return of the recorded desktop: 310 to 470 MB, against 220 to 240. A heap profile showed a move's pooled buffers, which last until the collector has run twice.
It runs seldom while the daemon allocates or is strained, which saves CPU in a crowded day. I left that as it is.
