# A link that cannot catch up

## The problem

With moving ahead off, month.toml's way in carried nothing but late moves and their users' screens from 10:00 to 18:00. A move went before all copies after two hours, and after four the oldest took the whole link.
The oldest is usually the largest, and often its user left before it arrived. Tomorrow's standbys meanwhile grew stale, so each bad morning made the next one.

## Options

These are simulated, on seed 101. *Hours* are all users' waits together, in which one whose desktop never came counts 9.5. A rule that gains on the score and loses there would sacrifice users to it.

| month.toml, with moving ahead off | On time, % | Never came | Hours |
|---|---|---|---|
| Before | 92.0 | 671 | 10,480 |
| The starved move leaves three quarters to other late ones | 92.2 | 562 | 9,576 |
| And with over four hours of late moves, each has only its bid, at a trip for eight hours | 93.4 | 748 | 9,795 |
| And one is then starved only after twelve hours | 93.8 | 735 | 9,206 |
| The same, from two hours of late moves | 93.9 | 691 | 8,967 |
| From three, at a trip for sixteen hours | 94.1 | 822 | 9,315 |
| No late move passes a useful copy for a day, swamped or not | 94.7 | 715 | Not measured |

I chose two hours of backlog, and twelve for both the bid and starving. The last row scores best, but would keep a lone first visitor waiting all day beside copies for tomorrow.

The cost is that somewhat more users work across the link for the whole day, while far fewer wait at all. Small moves, and those whose screen would soon cost as much, still pass at once, so the backlog of a cut or a brown-out drains as before.

With moving ahead on, month.toml is the same to 0.02 points, and so is month-day.toml to 0.03, though its hours rise by 5%. The four day files and whole-rush.toml have the same shares.
