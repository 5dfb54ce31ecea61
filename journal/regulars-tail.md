# The regulars' slowest moves

## The problem

rush-hour.toml wants the regulars' p99 under two true minutes, which is 3.75 s. Real runs had 2.2 to 9.7 s, and the bad ones had been put down to the machine.
The simulator gives the same figures for the same seeds: 9.6 s for seed 7106, where real nodes had 9.7, and 7.8 for seed 2, where they had 5.9. So it was the order of moves, in two ways.

- A move counts as up to a thousand times shorter as it falls due. A first visit therefore took the whole link for its last four true minutes, and every regular who came meanwhile waited.
- Shortest first keeps an analyst's 8 MB behind every clerk who keeps coming.

## What was tried

All is simulated. The p99 is given for the four worst of ten seeds: 2, 7106, 12 and 13. A move is *brief* if the link carries it in a true minute.

| Rule | Regulars' p99, s | Why not |
|---|---|---|
| As before | 7.8, 9.6, 9.9, 8.7 | |
| Admit moves on 70% of the link, not 90 | 7.6, 5.8, 8.2, 8.7 | It gains little, and loses first visits |
| Long moves have no urgency | 4.9, 5.8, 4.7, 4.4 | The analysts still wait |
| Brief moves shrink by 1/e for each 7.5 s of waiting | 3.5, 4.0, 3.2, 3.4 | It costs the crowded day files about half a point |
| Brief moves first, in order of request (`brief-moves-first.patch` in commit 6c2b1869) | 3.5, 4.1, 2.5, 2.7 | At true size a move of 1 MB waits a minute behind one of 600. Six unit tests said so |
| Brief moves shrink by the cube of their wait, at most 100 times | 4.4, 3.9, 3.4, 4.1 | One more first visit is late |
| **By its square after 15 s, at most 32 times. Meanwhile long moves have an urgency of at most 2** | 3.5, 4.0, 3.1, 3.3 | |

On ten seeds that I had not looked at, 21 to 30, the goal was met twice before and is now met ten times, with 2.4 to 3.3 s. Seed 7106 missed under every rule.

## What it costs

Two of those twenty seeds have one more late first visit, and none falls under the goal of 98%. whole-rush.toml at true size, on seeds 11 to 14, has 51 late moves of 4,200 for 49, and a regulars' p99 of 70 to 145 s for 112 to 302.

Where the link is crowded, any delay of a move that is nearly due makes it late, and day-churned.toml lost eight moves of 1,048. So the rule is off while the useful copies ahead would take longer than a move may. That file then loses five, which is within what any change of order does to it.
One real run of seed 2 had a p99 of 3.6 s, for 5.9. Its p50 was 1.08 s, for 0.76, against a goal of 1. The simulated p50 does not change, so the shared cores may be the cause, but that is not shown.
