# Evenings on a full link

The seeds for judging this work are 7001 to 7005. They were written here before any was played. All tuning uses seeds from 101.

## The problem

month.toml's regulars had a p99.9 of over 100 minutes against 45, month-day.toml stood near its goal of 88%, and with moving ahead off the month was just under 94%. All figures here are simulated.

An hourly account of the office's way out, in minutes of the link, showed the cause. With 536 at work, what their standbys lack grows by 10 minutes an hour from 9:00, and 35 are left at 19:00.
A heavy desktop's day is 2.7 minutes, so a dozen must miss. The order already gave up the dearest, and mostly those who leave last. They wait until everybody else has gone.

Some waits had no such excuse. After the cut, about 20 moves that needed seconds waited over 45 minutes, since moves that could be on time filled the link.

## A second deadline

*Evenings* is two days of month.toml with the sheet and fresh standbys, and the cut on the second. It takes 6 s. These have seeds 102 and 103, and *hours* are all waits together.

| Which late moves compete again | On time, % | Waits over 45 minutes | Hours |
|---|---|---|---|
| None | 96.99 | 47.5 | 155 |
| Those of half a minute of the link | 96.92 | 29 | 138 |
| Those of four minutes, each counting as 1.5 trips | 96.53 | 19 | 151 |
| As 4 | 96.28 | 19 | 157 |
| As 16 | 91.85 | 17 | 200 |

In the whole month, counting as 3 left 77 such waits of 146, where the goal allows 33. The p99.9 stayed at 106 minutes, the share fell from 98.44 to 98.12, and the unluckiest regular fell under their goal.
**So only small moves get a second deadline, and the goal stays missed.** Given at once, it cost two points after a cut of an hour. From the 27th minute to the 42nd it costs half a point there, and that is what was kept.

## What changed nothing

`experiments/variants/evening-knobs.patch` and `night-knobs.patch` have most of these. month-day.toml had 89.67% on seeds 101 to 116, before off-site copies and acknowledgements were simulated.

| Option | Its change, in points |
|---|---|
| Set no copies aside before admitting a move, or twice as many | −0.35, +0.14 |
| Prefer copies of those who leave sooner | −0.29 |
| Hold back disk blocks that have changed twice: a little, or until the link is idle | +0.12, −0.59 |
| A full refresh of four times the size, or of a quarter | −2.0, −0.54 |
| No refresh under 256 KiB for each hour left | −0.11, with half of the simulator's work |
| Plan on all of the link | +0.09 |
| Go ahead seven hours early, and not nine | +0.7, but **+0.1 on 32 other seeds**: mornings lose what evenings gain |
| Go ahead only after an announced reboot | +0.5, but some first visits then never come |

## With moving ahead off

Seed 101 had 94.03%. A discount over two days gave 93.82, less weight on what will change 93.75, and almost no turns for the unlucky 94.15.
On a swamped link, counting a day's wait as one trip, and not twelve hours', gave 94.41 with off-site copies, and the hours fell from 9,189 to 8,850. It was kept. Desktops that never came rose from 746 to 789.

Pushing each chance of coming towards 0 or 1 gained 0.3 on seed 101, nothing on 102 and 103, and lost 0.3 where only 40% of days are usual. It was noise, and the generator's shape.
A link that is swamped from 1.3, 2 or 3 hours of late moves gave 93.5, 93.4 and 93.1 on seeds 102 and 103. It stays at two, since a brown-out with moving ahead on leaves about 1.5.

## The simulator was too kind

Real schedulers now leave room for the other direction's acknowledgements, which take a fortieth of it. An office's link is full both ways all day, so that is 15 more minutes to find by the evening.
Simulating it cost month-day.toml about half a point and month.toml about 0.3, which is more than anything above gained.
With off-site copies too, two of the five judged seeds now miss the goals for the worst rush and the unluckiest regular: [performance.md](../docs/performance.md#a-month-simulated).

## The bound

It counted only the way in. It now has the way out too, for a policy that knows every trip and fault but not which page will be written next. Each slot of time gets a price, each desktop pays its cheapest way home or misses, and any prices give a valid bound.
I expected it to show that 45 minutes cannot be had. **It does not:** it makes almost no evening late. By my estimate it finds the missing half hour in the last 2% of the link, in knowing each disk block's rate, and in its coarse slots. It also leaves out acknowledgements and off-site copies.
In month-day.toml it keeps desktops away from the node that will die, and charges nothing for the night. So these two goals are under the bound, and I found no policy near it.

## Desktops that never came

metro-month.toml had 467 on seed 1. It cuts a suburb off for 72 hours while its people go on commuting, and a trip's desktop never came if its user went elsewhere first.
A desktop is on one side of a cut throughout, so either the days at work or the nights at home go without. Taking the better side for each person, with knowledge of the cut, leaves **365**. So the goal of none is above the bound, and the score is right to count them.
I did not trace the 467 one by one. An eighth of the metro had 474 against a bound of 326: 430 were in the cut, and the others on a link that was still making first copies.
