# Forecasting the rush

The goal was an answer in under 10 s for 12,000 desktops, within 5 points of the evenings of day.toml and day-crowded.toml.

## Where it runs

I first meant a node to run it, since the console needs it. But it takes every core for seconds, a viewer may ask for it, and nodes run desktops that a starved machine stalls.
It would also have put the simulator beneath the API. So nodes only hand over what they have measured anyway, and the command, or the console's relay, does the rest.
The price is that a console behind a proxy has no forecast.

## Making it fast enough

The times are from a machine that other work kept at a load of 30.

| Design | A day of 12,000 | With the search for four links' rates |
|---|---|---|
| The simulator as it was, looking at each desktop every few seconds | 28 s for only 525 | |
| Looks every 30 minutes | 1 s for 525, so 23 s at best | |
| Groups of 9 on the same route, and looks every 10 minutes | 10.8 s | 37 s |
| Groups of 13, rare routes pooled, and looks at half the time until leaving, from 15 to 60 minutes | 1.1 s | 3.7 s |

A fluid model of its own would have been faster still, and was not built: it would be a second copy of the policy, and drift from the first.
Playing a sample on slower links was not built either, since it names only the sample's late users and makes each link's load a matter of chance. A group has the sum of its members' bytes, so the load is exact.
Against single desktops, groups were off by 0.8, 2.7 and 0.5 points on an early policy, and by 0, 0.2 and 0.8 on the final one.

A group's hot pages would never converge at 13 times their rate. So they are a lump that is added at the request, and a forecast foresees no refusal.

A site's needed rate is sought with every other link ample. Otherwise each suburb of a short downtown would be told that no rate helps.

## Which churn

The first version took a stay's mean churn. These are real runs on 8 cores with seed 1, on an unfinished policy. Each figure is the evening's share on time, as forecast so many seconds into a workday of 225.

| Scenario | Churn | 60 s | 120 s | 180 s | 210 s | What came |
|---|---|---|---|---|---|---|
| day.toml | The stay's mean | 67.2 | 79.4 | 93.1 | 93.9 | 96.9 |
| | Since the 60th second | | 96.9 | 97.7 | 96.2 | |
| day-crowded.toml | The stay's mean | 58.6 | 70.4 | 80.2 | 84.6 | 80.5 |
| | Since the 60th second | | 83.3 | 84.6 | 87.0 | |

The rows are replays of the saved measures. These files write a workday's churn in its first instant, and the mean took that to go on. A real user's morning burst would mislead it in the same way.
So hosts now measure over the latest quarter to half of a stay. I chose that after seeing these runs, so they do not test it.
It cannot foresee the burst with which these evenings begin, which is probably why it is hopeful about the crowded day.

## The test that it failed

Seed 2 on the finished policy was to be the test. The forecasts were 98.4 and 100, and the evenings came to 57.3 and 17.1. Both mornings had collapsed too, at 38% and 12%.
The link was not the limit: day.toml's evening carried 323 MB where 540 would have fitted, and its late moves sent a median of 2.3 MB in 7 s of having their turn.
The machines were probably short of cores, but I did not profile them, and had no time for another run. In the crowded run the morning's failures also left many desktops at home, so its evening was not the one that the file means.
The forecast knows nothing of what a node can serve. It could learn that from the time that past moves spent sending, against their bytes.

## Weekdays, moves ahead and a patch night

The forecast repeated last week's trips, and knew nothing of moving ahead. So it would have told a hybrid office to buy a link that it no longer needs.

It now draws each user's days from the chances that the nodes themselves use. My first version drew everybody, and lost 5% of the trips of people who had never missed a day, since the policy never gives anybody a chance of 1.
A forecast should err towards load, so 90% now counts as certain. Weighting every trip by its chance, in place of drawing, would hide the queues that the forecast is for.

On a made-up site of 60 commuters and 20 Mbit/s, a supposed patch of 1.5 GB each took the day from 100% to 84% with moving ahead off, and left it at 100% with it on.
Users who are drawn to stay at home are not played, so wrong guesses cost nothing here. None of this has been compared with a real cluster's report.

## The forecast's inputs as they stand

| Input | Where it comes from |
|---|---|
| Each desktop's trips | Drawn for each day by its user's [chance of coming](../docs/ahead.md), given bookings, usual days or a week of history. Otherwise its last day of trips, or else its [commute](../docs/desktops.md#creating-desktops-from-a-sheet), at 08:00 and 17:00 if that gives no times. A site named by `prepare` is visited next. Each time may shift by half an hour. |
| What its standby lacks | Its host's latest scan, as bytes after encoding. |
| How fast it changes | How fast its standby has lately fallen behind, and what its earlier stays at the same site cost. A desktop with neither gets the median of the others, and is counted as guessed. |
| Each link's rate | Its `uplink_mbit`. If other traffic takes a part of the link, give what is left with `--link`. |

Moves also queue for their sites' cores. What one costs a site is fitted to how busy its machines were in each quarter of an hour of the last day, which takes ten moves there and two hours of its daemons running. A what-if far beyond that load is a rough guide.
Disks are not modelled. If ten or more of a site's moves were late in the last day with room on their links, it expects the same share of late moves between the same sites again, whatever `--link` and `--commuters` say.
It takes a day to notice that nodes were added. Compare it with the report for a few days before you rely on it.
The forecast includes the moves that are in flight, and not those that have ended, so ask the report what a past rush needed. Desktops move ahead in it, as they do on nodes. It does not foresee wrong guesses, first visits that nobody has announced, refusals, faults, paused moves, or the screens of users who wait.
Above 1,000 commuters, those with the same trips and a similar cost are simulated in groups of up to 16, which share one outcome.

## What the forecast takes as its inputs

These passages were taken from the manual for release 6.

| Input | Where it comes from |
|---|---|
| Each desktop's trips | Its trips on the same days a week ago. If it has less history, its last day of trips, or else its [commute](../docs/desktops.md#creating-desktops-from-a-sheet), at 08:00 and 17:00 if that gives no times. A site named by `prepare` is visited next. Each time may shift by half an hour. |
| What its standby lacks | Its host's latest scan, as bytes after encoding. |
| How fast it changes | How fast its standby has lately fallen behind, and what its earlier stays at the same site cost. A desktop with neither gets the median of the others, and is counted as guessed. |
| Each link's rate | Its `uplink_mbit`. If other traffic takes a part of the link, give what is left with `--link`. |

It plays the links, and a site's cores once the last day's moves there have shown what each costs them. It leaves disks out. If ten or more of a site's moves were late in the last day with room on their links, it expects the same share of late moves between the same sites again, whatever `--link` and `--commuters` say.
So it takes a day to notice that slow nodes were mended.
