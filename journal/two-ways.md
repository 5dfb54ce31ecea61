# Heeding both ways of a link

All figures are simulated, with seed 9101. `experiments/variants/lived-knobs.patch` takes the rule out with `PRESS=0`.

## The problem

An idle desktop goes on changing. At home its changes enter the office, and once it has gone ahead they leave. That won month.toml, whose way in is full. The policy assumed that every office is like that one.

My three new calendars did not show the harm at first: moving ahead won on all of them, also with a third more people. It took rotas.toml with 25 Mbit/s out and 250 in, which I call *narrow*. There, moving ahead off had 97.3% on time, and **on had none**: 2,300 late evenings and 4,800 late sittings.
Desktops that cannot leave go on changing at the office, and their users' screens take the rest of the link, so it never recovers.

The reverse showed too. In rotas.toml the way in is full, and sending desktops home half an hour early cost six points.

## What was tried

Only the office's scheduler knows how full its link is. So each grant to a copy ahead now carries a *pressure* for its own direction and for the other: the time that the useful backlog would take, now or on average over two days.

| Rule | Narrow | rotas.toml |
|---|---|---|
| None | −21.8 | 74.3 |
| Stay if the way back is further behind than the way there, and over a minute | 13.8 | 80.4 |
| **Divide each by its link's rate, count an idle link as a minute behind, and stay at 1.5 times** | 97.2 | 84.2 |
| Moving ahead off | 97.2 to 97.3 | 55.9 to 60.5 |

The last step also halved the worth of [a guess](first-visits.md), which is about a point of rotas.toml's gain.
The second row failed on the first night. First copies had the way in hours behind and the way out was idle, so everybody went. What counts is the price of a byte, and on a link a tenth as wide that is ten times as high, even while it is idle.

The average is there because a move ahead commits nine hours of changes on the evidence of a quiet evening. A sleeper changes nothing, so it goes anyway, unless a patch awaits it. A desktop that goes back to its user is never held.

The first build left the two fields out of the grant's encoding, which the simulator does not use. The test that sends every field found it.

## Constants that it replaced

A chance of 60% was needed, or of 30% if one of the desktop's own trips had queued, as a stand-in for this signal. It is now 50% for all. A crowded way there lets a desktop go twelve hours early, and not nine.

| Seed 9102, twelve hours early | month.toml | month-tight.toml | Its desktops that never came | month-lived.toml |
|---|---|---|---|---|
| 60%, or 30% | 98.73 | 97.82 | 5 | 99.56 |
| 50% | 98.73 | 97.86 | 0 | 99.64 |
| 40% | 98.74 | 97.81 | 0 | 99.60 |
| 25% | | 97.62 | 0 | |
| The first, nine hours early, in an earlier build | 98.68 | 97.75 | 55 | |

Twelve hours everywhere would send desktops away before the evening's use on links that have room, for nothing.

## What is left

| On time, %, with moving ahead on and off | Seed 9201 | 9202 | 9203 |
|---|---|---|---|
| roamers.toml | 99.03, 99.01 | 98.83, 98.81 | 98.99, 98.95 |
| uneven-links.toml | 97.96, 96.06 | 98.71, 96.97 | 99.03, 96.79 |
| rotas.toml | 94.3, 57.1 | 83.1, 48.1 | 88.1, 53.6 |

That is evidence, and no proof: an idle link is taken to have room until it has been behind once. month.toml still has fewer trips within a minute than it might, since its evenings queue.

With seed 9102, *narrow* collapses to 4% with moving ahead on or off. Its way out is at nine tenths of its rate on average, and I take it that one bad day tips it over. Without [the rule for a swamped link](swamped-links.md) it is worse still, so that is not the cause. [crowded-ways](crowded-ways.md) found it.
