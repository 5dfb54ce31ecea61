# Finding a link's rate when every flow is slow

## The problem

On real nodes, moves of 1 to 3 MB waited out a whole brown-out that their simulation crossed in minutes. A flow gave samples only above 4 Mbit/s, since delayed acknowledgements blur a slower one's round trip.
Eight lanes on 7.5 Mbit/s are all slower. A trace of the scheduler showed no sample in 47 s: it granted three times the link, sprints overran it, and no pause fitted.
A brown-out to 30 Mbit/s is at the edge of the same state.

## What was tried

`experiments/calendars/brown-out.toml` cuts 25 Mbit/s to 7.5, with 22 trips on seed 1 and 14 on seed 2. Seed 1's simulation has all on time. *Known* is the same with no fault and a link of 7.5 Mbit/s, where a rule should do nothing.
Each figure is one run on ten cores of a machine whose load was 20 to 65. A semicolon parts the seeds of *known*. A move that slips then waits long, so differences of 20 points may be noise.

| Rule | Brown-out, % on time, seeds 1 and 2 | Known |
|---|---|---|
| As before | 5, 0 | 100 and 100; 79 and 93 |
| 1. Slow flows count if no other does, less 15 ms. The least queue holds | 50 | |
| 2. The median queue of each other site holds | 77, or 64 with sprints counted as delivered | 96, with sprints counted |
| A healthy link is doubted only if it delivers under three quarters | 82 | 86 |
| 3. Under half, with sprints counted | 73, 64 | 68 and 59; 64 and 64 |
| 4. And only if the flows' other ends allow them half of it | 95 | 91; 100 |

The first rule failed because a connection that begins behind a standing queue takes it for the path's own delay, and so vetoed all the others.
Short flows also never block in a write, so a slow one counts as blocked if the kernel holds a chunk unsent.

I took the third rule's loss on a known link for noise, because the trace showed that link's rate untouched. I had traced only the slow site. The fast site at the other end saw the same queue on all its flows, and could take it for its own.
Runs with the samples on and off in one build showed that the loss was real.

One run of *known* with no samples, at a load of 66, kept a user waiting for 585 ms, which is a violation. It was not traced.

## What is left

The fourth rule is in use. Under the third, the rate that was found in a brown-out swung between half and five quarters of the true one, since sprints and their parity are only guessed at. The simulator still knows the rate at once.
