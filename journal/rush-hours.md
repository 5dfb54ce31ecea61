# The hours in which a way back is full

The seeds for tuning are 9301 to 9304, and 9403, which had been the worst of the earlier judging. Those for judging are 9501 to 9505, and were chosen before any was played. All figures are simulated.
`experiments/variants/rush-knobs.patch` has the switches that are named here.

## The problem

On college.toml, moving ahead [still lost](crowded-ways.md#a-calendar-on-which-moving-ahead-lost) to leaving it off on three seeds of five, by up to 0.6 points. Nearly all the late evenings were on the day of its brown-out.
So moving ahead had spent the slack of the campus's way out. An hourly account showed two ways in which it does.

- **A sleeper's user turns up at the library for the first time.** The whole desktop then leaves by the campus's narrow way out, which takes it 20 to 30 minutes, at noon. Had it stayed, it would have left by a hall's idle link. That happened seven times in two weeks.
- **The evening class comes at nine in the morning,** whenever the way in has been behind over the weekend. Its 70 desktops then change through the way out's busiest hours. The way out is idle at nine, and its average has forgotten last Thursday.

Either is enough to lose that day, so a switch that mends only one seems to do nothing. That misled me at first.

## What was tried

| college.toml, on time | 9302 | 9304 | 9403 |
|---|---|---|---|
| Moving ahead off | 99.32 | 99.71 | 99.64 |
| As it was | 98.70 | 99.53 | 99.08 |
| A move that undoes a guess waits for copies like any other, `UNDO=0` | 98.79 | 98.98 | 99.14 |
| No desktop follows its user home, `NOFOLLOW=1` | 98.70 | 99.34 | 98.97 |
| No sleeper goes to work, `NOSLEEP=1` | 98.72 | 99.02 | 99.08 |
| No desktop does, `NOSLEEP=2` | 99.43 | 99.82 | 99.70 |
| A move to a third site goes by way of home, `VIA=1` | 99.34 | 99.82 | 99.06 |
| **Last week's rushes hold it back,** and a sleeper for those of its user's first three hours | 99.38 | 99.55 | 99.16 |
| The same, for eight | 99.40 | 99.84 | 99.14 |

`UNDO=0` only puts the whole copy off by two hours, into a worse time, and some desktops then never came. It left month.toml as it was.

**Going by way of home is the right cure for the first cause,** since it needs no forecast: the standby there is fresh, and its link is idle. It also gave month.toml 0.07 points on one seed.
But the user's request would have to outlive a move to another site, in two ledgers and every client that watches it. There was no time to build that safely, so only the simulator has it, in the patch.

To keep all sleepers at home costs month-lived.toml, where one that has gone is safe from a suburb's cut. With seed 9302 its share fell from 99.52 to 99.34%, and its p99.9 rose from 39 minutes to 127.

## The rule

Each schedule notes once an hour whether its direction is an hour behind, in which a narrow link counts for more. It keeps a week of that, and a grant to a copy ahead carries the next 64 hours of the other direction as bits.
A desktop that is awake does not go while it would wait through such an hour. A sleeper does not go if one falls in the three hours from when its user is due. The rule knows no time zone and no weekend.

These runs were cut to three weeks, so their shares are lower. They are of the first build, in which the present hour counted as it was and not as it had been.

| college.toml's third week | 9302 | 9304 | 9403 | month-lived.toml, 9302 |
|---|---|---|---|---|
| Moving ahead off | 98.64 | 99.54 | 99.32 | |
| No sleeper goes, and the way there must be behind now, `NOW=0.25` | 97.50 | 98.17 | 98.16 | |
| No sleeper goes, and two hours at 15 minutes behind hold the others, `PROF=2` | 98.90 | 99.79 | 99.49 | |
| One hour at 30 minutes behind, and three hours for a sleeper, `BAR=0.5` | 98.56 | 99.75 | 98.33 | 99.42 |
| At an hour behind | 98.60 | 99.71 | 99.44 | 99.52 |
| And eight hours for a sleeper | 98.85 | 99.75 | 99.44 | 99.52 |

A bar of 15 minutes took month.toml's arrivals within 30 s from 98.11 to 97.79%, I think because one night's patches echo a week later. At an hour they are 98.05%, and its share is 98.24 for 98.23.

The simulator's directions now also plan once an hour when they are idle, as a node's do. Otherwise an idle way out told of the rush at which it had last planned, all night.

## The judged seeds

I wrote `experiments/calendars/clinic.toml` and `market.toml` after the rule, and changed neither. *Narrow* is rotas.toml with 25 Mbit/s out and 250 in.

| On time, % | Seed | Moving ahead off | On, as it was | On, with the rule | With eight hours for a sleeper |
|---|---|---|---|---|---|
| college.toml | 9501 | 99.67 | 99.59 | 99.67 | 99.65 |
| | 9502 | 99.29 | 99.35 | 99.35 | 99.46 |
| | 9503 | 99.63 | 99.61 | 99.63 | 98.91 |
| | 9504 | 99.80 | 99.80 | 99.83 | 99.30 |
| | 9505 | 99.64 | 99.60 | 99.73 | 99.71 |
| clinic.toml | 9501 | 99.04 | 98.84 | 99.23 | 99.30 |
| | 9502 | 98.56 | 98.35 | 98.80 | 98.77 |
| market.toml | 9501 | 96.60 | 96.63 | 96.71 | 97.14 |
| | 9502 | 96.66 | 97.03 | 97.03 | 97.23 |
| roamers.toml | 9501 | 99.28 | | 99.32 | 99.34 |
| | 9502 | 99.17 | | 99.17 | 99.17 |
| uneven-links.toml | 9501 | 97.53 | | 98.74 | 98.71 |
| | 9502 | 97.61 | | 99.21 | 99.18 |
| strangers.toml | 9501 | 91.36 | | 99.76 | |
| | 9502 | 93.08 | | 99.69 | |
| rotas.toml | 9501 | 56.25 | | 93.40 | 93.04 |
| | 9502 | 52.24 | | 87.97 | 88.38 |
| Narrow | 9501 | 91.62 | 98.09 | 98.39 | 98.39 |
| | 9502 | −31.35 | −35.41 | **−33.38** | −33.38 |

Of the eleven pairs that the old policy played too, it lost six, and the rule loses one. On seed 9501 the rule changes month.toml from 98.23 to 98.20%, and month-lived.toml not at all. On 9504 month.toml goes from 98.65 to 98.64.

**These seeds did decide one thing.** Three hours were in place before they were played. Eight then looked better on the tuning seeds, and I would have changed to it but for 9503 and 9504.
I did not trace those. They look like the runs with `NOSLEEP=1`, where sleepers that stayed at home crowded the way in, which sent the evening class early.

## What is left

- **It is no guarantee.** The tuning seeds 9304 and 9403 still lose 0.16 and 0.48 points. The rule knows only a rush that also came last week, and a scheduler that moves to another node forgets its week.
- **Narrow still collapses on some seeds,** with moving ahead or without. In seed 9403's account, 39 people are at the plant as it begins, with 13 hours of first copies to send. A steady week leaves about six minutes an hour to spare, and the screens of those who wait take 10 to 15. I changed nothing for it.
- **month.toml's p99.9.** On seed 9303 one evening had 45 waits of over 90 minutes, where the whole month may have 34. That day had 552 people, a dead node and the night's patches, and its backlog outlasted the last leaver by two and a half hours. An order could meet the goal there only by making a few wait far longer, so I tried none. Moves to third sites are not the cause: `VIA=1` took seed 9302 from 154 minutes to 150.
