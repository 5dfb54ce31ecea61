# The month as people live it

The seeds for tuning are 9101 to 9105, and nearly all of it used 9102. Those for judging are 9201 to 9205. Both sets were chosen before any was played. All figures are simulated, and **real nodes do not sleep yet**.

## The problem

In month.toml people reach home as they leave work, take no breaks, and their desktops never rest. month-lived.toml has all three, and twelve more cuts. Nothing could play it.

## What the format left open

| Question | Choice | Why |
|---|---|---|
| Is a break's length drawn for each break? | Once for a person, as every span is | The format says so. The policy makes no use of it |
| A shift that is too short for its breaks | It has as many as fit | An error would depend on the seed |
| A trip home finds a sleeper there | It wakes nothing, and counts the 5 s that waking would take | Nodes hear of no such trip. To count nothing would flatter the score |
| When does a sleeper wake for its patch? | As the window opens, if nodes were told of one | It is all that a node knows |
| It would fall asleep while it catches up | It stays awake for those ten minutes | The churn must come once, and whole |

Journeys and breaks draw after the old draws, or from streams of their own, so a file without them has the same people as before.

The simulator had also let a host hear its user through a cut: it noted their use, and churned as if they typed. It now hears nothing, and counts a connection for 20 minutes more. A move outlasts a cut of its own site, and one of three sites does not wait after a power cut for another that was silent before. It still has no site lease.

## Where it began

The merged tree gives month.toml the same figures as 6c2b1869, to the trip: 98.09, 97.90, 97.52, 98.15 and 97.69% on the tuning seeds.

| month-lived.toml, with that policy | 9101 | 9102 | 9103 | 9104 | 9105 |
|---|---|---|---|---|---|
| On time, % | 99.04 | 98.79 | 98.75 | 98.99 | 98.80 |
| Its bound, if no first visit is foreseen | 99.62 | 99.62 | 99.61 | 99.58 | 99.62 |
| Trips within a minute, % | 91.5 | 92.1 | 90.6 | 92.8 | 88.6 |
| Their bound, likewise | 97.2 | 97.2 | 97.3 | 97.2 | 97.2 |
| Regulars' arrivals within 30 s, % | 97.4 | 97.2 | 97.3 | 97.6 | 97.6 |
| First arrivals on time, % | 80.6 | 80.7 | 78.9 | 80.0 | 80.8 |
| Regulars' p99.9, minutes | 27 | 61 | 84 | 28 | 81 |

Of about 210 late trips and sittings, 100 were [first visits](first-visits.md), 55 [evenings](leaving.md), and 50 met the six hours' cut of a suburb. On seed 9101, moving ahead off had 98.57%.

roamers.toml, uneven-links.toml and rotas.toml were written next, before any tuning, and have not been changed since. [They showed](two-ways.md) what the two months could not.

## What each change gains

Each row changes one thing in the final policy, on month-lived.toml with seed 9102. `experiments/variants/lived-knobs.patch` has the switches. Under 0.05 points may be noise.

| | On time, % | Within a minute | Regulars' arrivals within 30 s | Their p99.9, minutes | Late evenings |
|---|---|---|---|---|---|
| The policy as it was merged | 98.79 | 92.1 | 97.2 | 61 | 57 |
| **The final one** | **99.64** | **98.5** | **99.5** | **13** | **13** |
| With no guess at first visits | 99.11 | 96.0 | 98.4 | 12 | 11 |
| With no rule for leaving, `LEAVE=0` | 99.43 | 95.5 | 99.5 | 52 | 52 |
| With it, but the standby must be fresh first, `FOLLOW=0` | 99.55 | 96.8 | 99.5 | 32 | 30 |
| With uses joined over 20 minutes, `GAP=20` | 99.61 | 98.4 | 99.4 | 14 | 14 |
| With no standby at an unlikely site, `LEAST=0.2` | 99.61 | 98.1 | 98.8 | 14 | 17 |
| Heedless of the way back, `PRESS=0` | 99.64 | 98.4 | 99.5 | 14 | 12 |
| With moving ahead off | 99.11 | 96.1 | 98.4 | 129 | 53 |
| *Lost:* sleepers send their hot pages, `STILL=1` | 99.58 | 97.8 | 99.5 | 19 | 24 |
| *Lost:* sleepers wake 90 minutes before their user is expected, `WAKE=45` | 99.64 | 98.7 | 99.4 | 12 | 12 |
| *Lost:* the way in holds three hours of copies while the way out is crowded, `ACKS=3` | 93.80 | 84.1 | 99.2 | 260 | 1,028 |

The last two were meant to cut the workday's outward bytes. Waking early was to send the catching up before the link fills, but its guess is only last week's hours, and it broke the format's rule that a sleeper wakes for its user.
Holding the way in was to save its acknowledgements, about 8 GB a day. I did not trace why it did such harm. A held way in looks crowded, which keeps desktops from going home, but that seems too little.
Leaving off-site copies out saved 5 of 29 late evenings in an early build, so they stay as they were. **The workday's outward bytes are thus no fewer than before.**

[leaving](leaving.md), [two-ways](two-ways.md) and [first-visits](first-visits.md) have the steps as they were taken. [performance.md](../docs/performance.md#a-month-simulated) has the judged seeds.

## What is left

- **The cut.** A suburb is cut off from 05:00 to 11:00, and about 25 of its 68 commuters' desktops are still there: those of people who work at home first, and of those who were not expected. With their breaks and the wrong guesses that is 40 to 55 long waits, where the p99.9 allows about 62. So a seed with many heavy days misses that goal.
- **Evenings of over 550 people.** Each desktop catches up as its user sits down, so 36 GB land on the way out just as it fills.
- **month.toml's evenings** are as they were, since it has no journeys. Its office changes 48.5 GB an hour behind a link that carries 41.5, and I found nothing that [month-misses](month-misses.md) had not tried.

## The simulator's speed

A month takes 130 to 160 s of one busy core. Ten days' profile is flat: schedules take 39%, scans 17%, sorting pages 5% and `Routine.Plan` 4%, and no function has over 7% by itself. The cost is the number of sessions, which is the policy's own, so I changed nothing. Standbys at second offices add about a tenth.

**metro-month.toml has still not been played to its end.** I stopped seed 9201 after 104 minutes of processor time, on three threads that shared five busy cores. Some of that was spinning, and a run does not say how far it has come. It needs a quiet machine, and [has since been played on one](month-simulator.md#the-whole-metro).
