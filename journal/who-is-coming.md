# Who is coming, and who has waited

## The problem

month.toml had 84% of trips on time, and eleven trips in a hundred never got their desktop ([calendars](calendars.md)). Two causes lay in the policy alone.

- A commute's other end had a chance of 1 on every day. In the nights before Tuesday to Thursday, over a third of the bytes that were copied to the office were for users who did not come the next morning.
- A late move waited two hours behind any useful copy, however little it needed, and even when those copies were for tomorrow.

No stored field or message was to change, so all that is known of a user is 32 trips.

## What was chosen

**A copy is worth less the longer its desktop may stay.** `attendance.go` cuts time into days that are centred on the user's usual time of leaving this site, and notes on which the desktop was here and whether it left.
The chance of each of the next eight days is a vote of those, in which the same weekday counts 32 times as much as another, and all fade in 21 days. Today's chance falls as the usual times pass.
The worth is multiplied by the expectation of e^(−days until it leaves). Days at home are evidence too, so a habit that has ended fades, which trips alone could not show.

**A late move bids against the copies.** It is worth one trip for each hour that it has waited, over its bytes. That is the unit of a copy's worth, so the scheduler compares them with no new message.
The older exceptions stay, since copies near their deadline can be worth any amount.

Where a desktop goes, when its pages are sent, and what its keeper is told are as they were. Hosts of the last release do not discount their copies, so theirs go a little earlier while a site is mixed.

## What each gains

All figures are simulated. The policy was chosen on seeds 101 and up, and then seeds 1 to 5 were played once: [performance.md](../docs/performance.md#a-month-simulated) has those. Waits are regulars', in true minutes.

| month.toml, seed 101 | On time, % | Worst rush, and with a failure | Never came | With 0.7 times the people: on time | p99 | Never came |
|---|---|---|---|---|---|---|
| Before | 83.6 | 51.3, 51.5 | 2,063 | 93.0 | 374 | 146 |
| The bid alone | 83.6 (its first form) | 51.7, 51.5 | 2,081 | 92.9 | 371 | 148 |
| The chance alone | 84.9 | 56.5, 58.4 | 1,850 | 94.5 | 167 | 32 |
| Both | 85.0 | 57.3, 59.2 | 1,827 | 94.4 | 176 | 33 |
| The chance from an oracle, with no bid | 88.7 | 60.6, 62.0 | 1,183 | | | |

At full load the p99 and p99.9 are "never" in every row, and with fewer people the p99.9 still is. Seed 102 went from 82.9 to 84.2.
With seed 101, weekends.toml went from 95.1 to 96.2, its worst rush from 36 to 53, and "never came" from 316 to 229. shifts.toml stayed at 99.9.

The bid shows only where the link has room after the failure. The *brown-out* below is month-day.toml with no patch, 75% attendance, and 5 Mbit/s in its bad hour. Each cell is of seeds 101 to 112.

| | Brown-out: on time | p99 | Mean wait | month-day.toml | day | crowded | churned | lifelike |
|---|---|---|---|---|---|---|---|---|
| Before | 71.1 | 207 | 27.4 | 82.6 | 97.7 | 94.0 | 82.7 | 95.9 |
| The bid alone | 70.9 | 186 | 24.2 | 82.6 | | | | |
| The chance alone | 71.1 | 210 | 26.9 | 83.0 | | | | |
| Both | 70.9 | 186 | 24.0 | 83.1 | 97.7 | 94.0 | 82.9 | 95.9 |

A mean counts no wait as over nine hours. On seeds 1 to 5 month-day.toml lost 0.2 points, so its gain here may be noise. The nine loads of whole-rush.toml moved by between −0.5 and +0.5.
Neither metro-month.toml nor any scenario on real processes has been run with these rules.

## What else was tried

A full month took several minutes on the busy machine, so most options were played on *a fifth*: month.toml with a fifth of the people, on 20 Mbit/s. That takes a sixth of the time, and had 82.0% for the real 83.6%.
It has one seed, on which differences under 0.3 mean nothing, and every first visit is late there. `experiments/variants/month-knobs.patch` has these options and the oracle.

### For late moves

| Rule | A fifth | Brown-out, and mean wait | month-day.toml | day-churned.toml |
|---|---|---|---|---|
| As before | 82.0 | 71.5, 27.1 | 83.0 | 82.6 |
| Never wait for copies | **79.7** | **68.4**, 26.5 | **80.0** | **79.3** |
| Wait 45 minutes at most | | | 82.5 | 82.0 |
| "Small" is three minutes of the link, and not ten seconds | | 71.3, 23.9 | 82.5 | 82.8 |
| Wait 8 times as long as it needs the link | | 71.2, 23.7 | 82.8 | 81.9 |
| Or 16 times | | 71.4, 23.7 | 82.8 | 82.5 |
| Count eight hours of the screen, and not one | 81.4 | | | |
| Bid half a trip for each hour | | 71.0, 25.7 | 83.1 | 82.7 |
| Bid two | | 71.2, 23.9 | 83.0 | 82.5 |

These have six or eight seeds. The fixed rules shorten waits about as much, but each costs month-day.toml a little, and the bid did not. Its first form let any late move pass a queue of under a minute.

I expected that serving late moves at once would cost the score and help the users. It hardly helps them: the brown-out's mean wait is longer than with a bid, since more are late, and in the full month "never came" only falls from 2,063 to 1,997.
**The month's long waits are overload, and no order cures them.** From 9:00 to 17:00 the link already carries little but late moves and screens. Strictly the smallest late move first changed nothing either.

### For the chance

The first version had 83.0% on a fifth, and all of these stayed between 82.7% and 83.3%:

- A discount over 12 or 48 hours, or its square or cube.
- Other weekdays at a hundredth, a memory of 60 days, or a spread of 10 minutes.
- The share of trips that go to the commute's office, for those who have a second.
- No turns for users who are always late made no difference at all. A trip that never arrives is not stored, so those users have no run of late trips, **and look as if they had stayed at home**.

Three things did matter.

- A user with no trips must be expected daily. At 60% in place of 90%, the brown-out lost 0.7 points, probably because cheaper copies let more large moves be admitted.
- Leaving out of the cost what will change until the desktop leaves lost 2.8 points.
- Taking the time of leaving from the same model lost day-churned.toml 2 points. Doing so only after a week of trips gained 0.3 on a fifth and nothing at full size (`leaves-by-attendance.patch`).

### Screens that give way

Waiting users' screens take up to half of the link, which slows the moves that would end them. Holding them to their quarter was the largest gain after the chance.

| month.toml, seed 101 | On time, % | Never came | Regulars' p95 |
|---|---|---|---|
| As chosen | 85.0 | 1,827 | 582 |
| A quarter, while a move has waited two hours (`screens-give-way.patch`) | 85.9 | 1,315 | 298 |
| A quarter, whenever moves can use the rest | 86.3 | 1,260 | 269 |

It is not adopted, because it halves the frames of everybody who works across the link, and the simulator does not score that. Part of the gain is taken from something unmeasured.

## What to do next

1. **Move ahead, and send a patch once.** Even an oracle leaves 88.7%, so bookings and better guesses together can add under four points to this policy. I had expected six from guessing alone, by the fluid model, which has no small writes and so a link with room.
   `attendance.on` gives the chance by which to choose whom to move. Such moves must not be stored as trips, or they will teach the habit that caused them.
2. Report the frames that waiting users get, and then decide on the screens.
3. Store requests that never arrived, the sheet's usual days, and when a desktop was created. Today one that has never moved is expected every day for ever, and the unluckiest regular is no better off.
4. `rush forecast` repeats last week's trips, and `likelySites`, eviction and preloading still give a commute 100%. All could use the chance by weekday.
