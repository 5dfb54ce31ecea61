# Links that are nearly full, and other people's habits

The seeds for tuning are 9301 to 9305, and those for judging 9401 to 9405. Both sets were chosen before any was played. All figures are simulated. A change in rounding alone moves month.toml by 0.05 points.
`experiments/variants/crowded-knobs.patch` has the switches that are named here, and `TRACE=1`, which prints what a link carried in each hour. That account found each cause below. My guesses without it were mostly wrong.

## Why rotas.toml is bad

It is the cold start. The calendar begins with no standbys, and their first copies are 90 hours of the plant's way in. Users whose desktops have not come take up to half of that link with their screens, and standbys that are ready need most of the rest.
The debt is paid on about day 23, and the measured part begins on day 14. So a seed's share says when that happened. With `standbys = true`, seeds 9301 and 9302 have no late trip at all.

The way out is mostly idle meanwhile, so it helps to let idle desktops wait at the plant.

| rotas.toml | 9301 | 9302 |
|---|---|---|
| As it was: up to twelve hours early | 88.4 | 90.0 |
| **A day early,** `RELIEVE=24` | 92.1 | 92.0 |
| Two days | 92.1 | 92.0 |
| A day, and it need not rest first, `REST=30` | 92.5 | 94.6 |
| A day, and it stays there until it is asked for, `PARK=12` | 92.4 | 93.3 |

I left the last two out. They would take desktops from people who sit down again after supper, which this calendar hardly has.

## The collapse

*Narrow* is rotas.toml with 25 Mbit/s out and 250 in. [It had collapsed on one seed](two-ways.md#what-is-left), and on new ones it always did.
The first night's shift begins at the plant with no standby at home, so ten hours of moves are late. Late moves go first after two hours, unless the link is swamped, and that took twelve hours of *copies*.
Here all the backlog was moves. So the link carried only late ones, and each next trip was late too. A desktop that cannot leave changes behind the link all day, and not for a shift, so the backlog grew by four hours a day.
Once the link did count as swamped, the oldest move took a quarter of it, off-site copies another, and screens the rest.

| Narrow, on time | 9301 | 9302 | 9303 |
|---|---|---|---|
| As it was | −8.4 | 10.6 | −11.1 |
| No starved move, and cheaper off-site bids, `STARVE=999 OFFS=0.05` | 67.2 | | 57.6 |
| Moves and copies together swamp it at 12 hours, `SUM=1` | −25.1 | −14.0 | |
| At 6, until they are under 3 | −34.3 | 97.7 | |
| And no starved move | 97.5 | | 98.2 |
| Five hours of moves alone swamp it, and a starved one gets a sixteenth, `ALONE=5 PART=16` | 97.5 | 97.9 | 93.3 |
| **Four hours do, and a move is starved after three days,** `ALONE=4 STARVE=72` | 97.1 | 97.9 | 97.7 |

The last row also lets desktops go a day early. Neither half of it is enough by itself. **It is not cured.** The judging seeds have 98.1, 74.1 and 76.4%, and with moving ahead off 97.2, −22.1 and −16.3. The link is nine tenths full in a steady week, and a desktop that is given up costs more in screens than it saves.

## A calendar on which moving ahead lost

I wrote college.toml and strangers.toml before changing any rule for moving ahead, and have not changed them since. On the first, moving ahead had 97.9% and leaving it off 99.2%.
Evening classes meet on Tuesday, and their desktops are never used on Monday. So they went on Sunday, as for a weekend, and sent their changes outwards through two busy days. The rule for days off had assumed that everybody has the same ones.

| college.toml | 9301 | 9302 |
|---|---|---|
| Moving ahead off | 99.15 | 99.45 |
| As it was | 97.92 | |
| A day early to relieve the way there, by itself | 97.24 | 96.68 |
| No desktop that is awake goes to work, `NOGO=2` | 99.15 | |
| Days off count, `DAYSOFF=2` | 97.68 | |
| It goes back once the way out fills, `RETREAT=1 BAR=0.25` | 98.53 | |
| Pressure rises in hours and fades in a week, `RISE=3 FADE=168` | 97.20 | |
| Its lead is 25 hours over the way back's minutes of pressure, `K=25`, and it goes sooner if the way there is 3 hours behind now | 97.99 | 97.51 |
| Or 75 minutes behind on average, `USUAL=1 CROWDED=1.25` | 99.12 | 97.53 |
| **Or 90 minutes** | 99.12 | 98.79 |
| Or two hours | 99.08 | 98.89 |
| That, and it goes back too | 99.08 | 98.83 |

**The window is narrow, and month.toml pays a little.** Its way in is one to four hours behind on average. With seeds 9301 and 9302 it had 98.42 and 98.38%. It has 98.39 and 98.20 at 90 minutes, and 98.11 and 98.16 at two hours, where a guess was also worth less.
On the judging seeds all these rules together cost it 0.02, 0.03, 0.05, 0.03 and 0.08 points, and about 0.3 of its regulars' arrivals within 30 s.
Neither link's past tells the two offices apart. What differs is the time of day at which the way out fills, so the right signal is probably a profile of each link by hour of the week. I had no time to build it.

| On time, with moving ahead on and off | 9401 | 9402 | 9403 |
|---|---|---|---|
| roamers.toml | 99.13, 99.08 | **99.28, 99.30** | 99.13, 99.11 |
| uneven-links.toml | 98.40, 96.66 | 98.86, 97.45 | 98.82, 96.90 |
| rotas.toml | 93.3, 59.7 | 90.3, 53.7 | 91.1, 51.8 |
| strangers.toml | 99.48, 90.95 | 99.76, 93.96 | 99.59, 93.11 |
| college.toml | 99.72, 99.68 | 99.59, 99.57 | **99.31, 99.72** |

The miss in roamers.toml is one first visit. In college.toml it is 17 evenings. On the tuning seeds such evenings followed its brown-out. These runs were made before the simulator charged for moves to third sites.

## Wrong guesses at a first visit

In strangers.toml four guesses in five are wrong. They did the share no harm, until I narrowed the office's way in to 34 Mbit/s.

| A guess's worth, against a sheet's | None | 0.5, as it was | **0.3** | 0.2 |
|---|---|---|---|---|
| Seed 9301 | 98.95 | 98.85 | 99.71 | 99.57 |
| 9302 | 98.88 | 97.55 | 99.05 | 99.14 |

The column for 0.3 also has the rules above, with which 0.2 has 99.71 and 99.31. By itself, 0.2 changed month.toml by −0.02, but with those rules its first arrivals suffered, and I did not separate the two again.
On the judging seeds, strangers.toml has 99.48, 99.76 and 99.59%, and with no guess 98.67, 99.14 and 98.88.

## The workday's outward bytes

I counted them by kind of page, for a day of 533 people in month.toml. The unit is a minute of the link.

| | Sent from 08:00 to 21:00 | If each desktop were sent once, as it left |
|---|---|---|
| Rewritten memory | 409 | 371 |
| Small writes | 136 | 130 |
| Disk churn | 91 | 84 |
| Hot memory | 13 | 11 |
| The disk's hot blocks | 54 | 35 |

So a tenth is sent twice, and most of that is the price of sending early at all: a page that goes at nine has eight hours in which to change again. The link is full from eight, so it cannot wait. The hot blocks, which off-site copies send again, are under 3%.
Acknowledgements are 2.8% more. **Nothing here cut the bytes.**

| Late evenings | month-lived.toml, 9301 | month.toml, 9302 |
|---|---|---|
| As it was | 47 | 293 |
| No spare copies come in while the way out is crowded, `HOLD=0` | 40 | 299 |
| Nor useful ones, until they are three times as far behind, `HOLD=3` | 105 | |

The first is too little to tell from noise, and ages off-site copies. The second at first brought the month down to 58%, which probably explains [the earlier try](lived-month.md#what-each-change-gains).
A suburb's way out looks crowded when the office holds its copies, so the suburb held its own way in, and with it the office's way out. The row has that mended.

## The regulars' p99.9

month-lived.toml meets its 30 minutes on all five judging seeds, but only by their luck: nothing here changed its tail, and seed 9301 has about 70.

In month.toml about 160 regulars wait over 90 minutes, where the goal allows 34. Nearly all are heavy desktops, on ten evenings. On the two that I traced, the backlog outlasted the last leaver by about 45 and 100 minutes.

| Seed 9302 | On time | p99.9, minutes | Within a minute |
|---|---|---|---|
| As it was | 98.38 | 150 | 87.0 |
| A move goes first after 78 minutes, `CAP=1.3` | 94.88 | 188 | 84.5 |
| Give up those who leave last, `SHIFT=8 SOON=4` | 98.24 | 153 | 94.7 |
| More so, `SOON=2` | 98.20 | 140 | 94.7 |

A cap only passes the wait on to several others. The last two rows buy short waits with late trips, and took month-lived.toml from 99.43 to 99.27, so they stay out. The goal needs more link, as [month-misses](month-misses.md) found.
