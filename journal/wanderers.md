# Users who keep moving among several sites

## The problem

In one real run of such a day at 7abad894, 40% of the moves took under a true minute, against 93% simulated. That scenario was not kept, so I wrote `experiments/crowd/wanderers.toml`.
It has 24 desktops with screens of 2 Mbit/s, five sites, and 112 moves in two minutes. A true minute is 1.9 s. The goal was to come within three points of the simulation. **It was missed.**

## Where the time went

A temporary trace logged each step of each move. Commuters go back to the site that they came from, whose standby their host knows. A wanderer mostly goes to a third site, and the simulator took that for the same thing. It is not:

| What a new host lacks | What that cost |
|---|---|
| Which node keeps the standby | Half of the moves were redirected. With a dial of each node that is up to six round trips before the welcome |
| The standby's hashes | A round trip for each level of each volume's tree, one after another: about ten in all, or 730 ms |
| The standby's pages | No small differences can be sent, so each touched page goes whole. Such moves sent up to twice the simulated bytes |

I first blamed the screens, whose output lies in the desktop's memory. But the ring starts again from its front, so only what is in flight is sent, at about 10 kB a sprint.

## What was changed

- Each host tells the next which nodes keep the desktop's copies, in its hello. That is only a guess, and is lost with a daemon. The ledger could have kept it, at the price of a field in every record.
- Both volumes are asked about at once. A move also asks ahead about whole levels of its guess, up to 512 branches, which takes both trees in two round trips. The frames are the old ones, so a receiver of 7abad894 answers them.
- A move that must ask opens its session without waiting for its grant, as a small one with a known standby already did.
- The simulator now charges five round trips and whole pages for such a move. month.toml and roamers.toml have the same shares as before on seed 9201, at 99.1 and 99.0%.

Each row is one run with seed 64511, on five cores of a machine at a load of 50 to 220. The three changes were made together, and the last four columns tell them apart. Those are medians and p90s, in ms from the move's start.

| | Under a true minute, % | A move: median, ms | Greetings | Hello sent | Welcome | Hashes learnt |
|---|---|---|---|---|---|---|
| Before | 69.6 | 1,243 | 1.5 | 60, 94 | 154, 439 | 391, 1,143 |
| With the three changes | 78.6 | 908 | 1.1 | 12, 42 | 107, 286 | 247, 627 |
| With [those for empty moves](empty-moves.md#a-second-try) too | 79.5 | 1,004 | 1.1 | 13, 30 | 103, 276 | 251, 554 |
| Simulated, before | 90.2 | 550 | | | | |
| Simulated, now | 87.5 | 704 | | | | |

So the gap fell from 21 points to 8, of which the nodes gave ten and the simulator three. Seed 64512, which I had not looked at, is further off: 82.7% against 94.5.

## What is left

Real moves still send 18% more than simulated ones, at 227 MB against 192. Most first streams between two nodes are cold, and the answers about hashes come back through a window that has yet to grow.
Passing the mirrors on with the desktop would save those round trips, but each has 32 bytes for every page that differs.

Moves of under 500 kB took 0.5 s at the median and 1 s at most, so the 3 s of the first report did not show. Only nodes that were short of cores had such times, as [beside a dead node](real-month-day.md#with-the-core-merged). This scenario has no fault, and the slow disk of that report was not played.
