# Calendars

## The problem

The policy wins the day that it was tuned for, on which everybody commutes and nothing happens. Phases cannot describe a month: their clock stops for churn, they skip hours, they allow one fault at a time,
and they score requests. A policy that moves a desktop before it is asked makes no request, and one that guesses wrongly makes its user wait on a day with no commute at all.

## One timeline

The simulator and the lab could each have read the habits. They would then have drawn different months from one seed, and a gap between them could have been either's fault.
So `lab/calendar` draws all of it as one sorted list of steps, and scores from one thing that both can observe: when each desktop ran at which site. The largest month is 2.7 million steps, which take 3 s to draw and 130 MB to hold.
Drawing lazily would have saved that memory, but the score needs to look ahead to a user's next step.

Each person, day and event has its own random stream, and makes every draw whether or not it is used. So turning bookings on, or lengthening a calendar, leaves everybody's trips as they were, and two runs differ only in what was changed.

## What the format left open

| Question | Choice | Why |
|---|---|---|
| When has a desktop "never come"? | Once its user goes to another site without it | The other reading counts the next visit, days later, as the end of the wait. That hides a user who had no desktop all day, and puts every fault of those days "during the wait". A cut that lasts a whole shift therefore always leaves trips that never came |
| Is a user connected on the way home? | No | They are connected from arriving to leaving. The evening's move then costs no screen |
| Is a start of use by a desktop with no habit a sitting? | Yes | A power cut makes those users wait too. They are half of metro-month.toml's entries, and dilute any percentile of waits that includes sittings |
| A calendar begins during a shift | The desktop is made at the office | Otherwise all those people would ask at once at time zero, or lose their trip home |
| Jitter | One draw shifts both ends of a shift | Two draws can put leaving before arriving |
| An event outside the calendar | An error | A mistyped day would otherwise give a good score for a month without its failure |
| `office = "previous"` | An error | A person's office is drawn once, before anybody has moved |

## What today's policy gets

This is bd0bd81's, before [who-is-coming](who-is-coming.md). On seeds 1 to 5, month.toml had 84.1, 83.7, 84.1, 83.7 and 83.6% on time, and month-day.toml 79.0, 82.0, 81.4, 78.4 and 85.6%.
A mean of 2,062 trips of the month never got their desktop. On month.toml with seed 1:

- Evenings are 99.8% on time and mornings 68.5%. Light desktops have 94% of their mornings, office ones 66% and heavy ones 21%.
- Mornings are best on Fridays, at about 80%, and have 50% to 63% in the patch week. Two thirds of all late trips have a standby that is merely stale.
- The way in is 98% full on every day, weekends included, and the way out 18%. The policy keeps all 875 standbys as if everybody came daily, since the sheet gives each a chance of 1.
- Of the 29.7 TB that enter in four weeks, 5.7 are moves, and **5.3 are the screens of users who wait**. Eleven trips in a hundred never get their desktop, and each of those takes 2 GB of screen, which is about what its move needed.
- With no screens it has 87.0%, and under half as many trips never get their desktop. With half the churn it has 90.5%, and with 0.7 times the people 93.0%.

I expected about 91%, from single weeks simulated earlier, and a fluid model gave 86%. The fluid model has no small writes to memory, which are about 450 MB a day for an office desktop.

shifts.toml has 99.8% and weekends.toml 95.3%, on seed 1. The first has room on its link, so it shows whether a change harms shift workers. Load it with `--commuters` to tune on it.

In metro-month.toml, suburb-7's power cut falls inside suburb-12's three days of isolation. A site whose nodes have all restarted lets nothing leave until every other has answered, so 20 minutes without power cost that site a whole working day. The simulator charges that.
That file has 93.8% and 93.7% on seeds 1 and 2. Of its first visits 62% are late, which alone costs 1.5 of the 3 points that the goal allows. Outages cost another 0.35.

## The bound

A trip is a job for its office's inward link: so many bytes, between the last visit's end and 15 minutes after arriving. If a part of a job counts for a part of a trip, the sets that fit form a polymatroid, and taking the smallest first is best.
With moving ahead only first visits are left as jobs. A trip home that a cut stops is late either way.

I expected the bound without moving ahead to be clearly lower. It is the same to two places, 99.6% to 99.7%: for one who knows who is coming, and sends each page once, the month fits the link.
So the bound rules out no goal for the share on time, and says little about how near a real policy can come. A tighter one would have to charge for not knowing, and for bytes that are written too late to be sent in the night.

## A first try on real processes

a2ef884 played month-day.toml once, with seed 1, on an idle machine of 32 cores. My limit of 860 s was too short and ended it, so there is no report, no score and no check of the promises.
Its 219 desktops had booted after 57 s, and had their standbys after 170 s. The calendar then ran through its 24 hours. At 19:21 on day 1, which is 21 minutes past its end, 25 desktops were still on their way.
It had used 7,900 s of CPU, and its cores had waited 169 s in all for their host. Cleaning up had not ended 15 s after the interrupt, when it was killed. Allow 20 minutes.
