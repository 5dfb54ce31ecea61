# Real days, with off-site copies and snapshots

## The problem

day-churned.toml fell from 80.9% on time to 75.6 on real processes. [off-site-schedule](off-site-schedule.md#giving-way) has the part that the simulator could show. This entry has the real runs, and those of rush-hour.toml and month-day.toml.

## Method

A temporary build counted each second's bytes by direction and by purpose: moves, refreshes, renewals, snapshots and each kind of message.
A whole day takes 15 minutes, so I also cut the file into its night with its morning, and its workday with its evening, and cancelled moves after 9 s. bd0bd81's two halves add up to its 80.9%.

| Late of 131 | bd0bd81 | 38a48573, in which copies give way |
|---|---|---|
| The morning, seeds 1 and 2, on seven cores of a quiet machine | 15, 15 | 22, 23 |
| The evening there, seed 1 | 35 | 40 |
| The morning, seed 1, on eight shared cores | 17 | 22 |
| The same after a night of 70 s with no churn, at a slightly later commit | 18 | 21, 22 |

The whole file had 77.1%. So the first fix, which gave back everything in the simulator, gave back under a third on real processes.

## What else was found

| Loss | Change | Its gain by itself |
|---|---|---|
| Copies beside late moves took 160 MB of the evening, ahead of those moves, from the rush's last seconds on | Behind a long queue they wait four hours, and not 30 minutes | Simulated, 0.3 points on day-churned.toml and 0.2 on day-crowded.toml. The oldest copy of the first goes from 12 hours to 15 |
| [The rule for the regulars' tail](regulars-tail.md) is off on a crowded link. But a link counted as crowded only by its copies ahead, and halfway through a rush those have all become moves | It is off too while the smaller moves would take three quarters of the time that one may | Simulated at 48 Mbit/s, which is nearer to what real streams get, 79.8 to 80.6%. bd0bd81 has 81.2. rush-hour.toml's p99 is unchanged on ten seeds. With a threshold of a quarter, one of them had 9.2 s for 2.8 |

Renewals still took 100 MB of the workday's 1,310. Some of that is blocks which a refresh would have sent anyway.

## Wrong guesses

- **Snapshots.** Outside idle time they sent 1.1 MB in the whole day over downtown's link. Their surveys take about 30 kB/s each way, which is half a percent of it.
- **The search for the link's rate.** It held back under 0.1% of a morning.
- **A head start.** I thought that bd0bd81's slower lab let copying ahead run while it churned. Both stop the links meanwhile.
- **The second chance of small moves, the hand-over of lanes, and the recent rate of churn.** Turning each off moved the tighter simulated day by 0.2 points at most.
- **That the copies which leave downtown are a fault.** In half-month-day.toml about 1,100 MB passed between the suburbs, and 1,015 in its simulation. They belong to people who stay at home behind a queue of two hours, which is the rule, and they take nothing of downtown's link.

## rush-hour.toml's violations

These ran on a real disk and ten or eleven cores of a quiet machine, with seed 2. The lab times a sync of its own, beside the nodes'. Three other labs had the rest of the cores during the first row.

| | bd0bd81's violations, and longest wait | 38a48573's | The lab's longest sync in that |
|---|---|---|---|
| The whole file; bd0bd81 was stopped in its evening | 1,528, 4.1 s | 1, 550 ms | 105 ms |
| The boots and the first visits | 555, 2.1 s | 0, 413 ms | 45 ms |
| Those again | 800, 2.2 s | 8, 658 ms | 635 ms |

Those of 38a48573 that I read came in the set-up, where all 21 nodes write to one disk with no link to slow them. The last row's are the disk's own stall. The first row's one is not, and I did not trace it. So the product has little margin there, and nothing was changed.

The regulars' p99 is the order of moves and not the machine. With copies, the simulator has 2.3 to 3.1 s on eight of ten seeds, and 3.9 and 5.5 on the others. One seed went from 3.5 to 5.5 to 2.8 s under changes that had nothing to do with it, since the figure is the second slowest of 114 moves.

## Loads that share only with each other

`awaited-loads.patch`, which is in commit 6c2b1869, ran once on half-month-day.toml, after a run without it, on eight shared cores. The three slowest loads took 0.7, 1.9 and 2.5 s with it, and 3.5, 10 and 15 s without.
But the machine's load in the morning was about 55 for the one and 75 for the other, and I stopped the run with it in its evening. That is too little to judge a change whose like has caused long freezes, so it stays out.
The run without it had 74.7% on time and one wait for a disk of 541 ms, against 84.2% simulated.

## Where it ended

bd0bd81 and b9fe649b each played seed 1 once, on a quiet machine of 32 cores, with the three files side by side. The day files had ten cores and a tmpfs, and their evenings' deadline was cut to 64 s, which cancels nothing before the last move is due.

| | bd0bd81 | b9fe649b |
|---|---|---|
| day-churned.toml, late in the morning and evening | 16 and 34 | 18 and 35 |
| day-crowded.toml | 8 and 12 | 11 and 14 |
| Violations in those two | 2 and 2 | 0 and 0 |
| rush-hour.toml: violations, and the longest wait for a disk | 1,263, 6.0 s | 0, 447 ms |
| Its daemons' core-seconds, over all phases | 1,681 | 1,009 |

So both day files meet their goals, and are still three and five trips short of bd0bd81. I did not find where those go. day.toml and day-lifelike.toml were not played with copies, and the second's simulation has no trip to spare.

month-day.toml had 84.3% on seed 3, on twelve cores at a load of about 55, with no violation. d6a09788 had 83.9, and the simulation now has 88.3. Nine of the eleven trips between the two are regulars' evenings, as [before](real-month-day.md#what-is-left). The regulars' p99 was 200 minutes.
Earlier builds had 82.9% on seed 1 and 77.7 on seed 2.
