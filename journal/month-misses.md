# The month's last misses

The seeds for judging this work are 8001 to 8005. They were written here before any was played. All tuning used seeds from 201, and all figures are simulated.
The short calendar below is *the bad week*: Monday to Thursday of month.toml, with the sheet, fresh standbys, the patch, and a dead node on Wednesday.

## The problem

month.toml met its 97%. Two seeds of five missed the goals for the worst rush, for the unluckiest regular and for moving ahead off, and all missed the regulars' p99.9 by far.

## Who is in the tail

Seed 202 has about 260 regulars' waits of over 45 minutes, where the goal allows 34. Nearly all are on ten evenings with over 515 at work, and are heavy desktops, or ones that a dead node has rebooted.

This is the office's way out on a day of 502, in minutes of the link. It carries 57.6 an hour from 08:00 to 19:22, which is all that fits beside the other direction's acknowledgements. Its desktops change by 67 an hour.
So the backlog is 88 at 17:00, and 20 are left at 19:00. A dead node adds about 35. Those who are given up need 2.2 to 2.8 each, and wait until the others have gone.

The order is close to the best for that deficit. On the worst evening of seed 202, 38 of the 40 who were late needed over two minutes. On seed 201's, eleven of 40 needed under 1.4, so a perfect order would have saved about six.
That leaves only the deficit itself, and these options did not dent it.

| The bad week, four seeds | On time, % | Worst rush | Waits over 45 minutes | p99.9 |
|---|---|---|---|---|
| As it was | 96.90 | 92.0 | 67 | 145 |
| Better copies must fit into half an hour beside a move, and not one; or into two | 96.68, 96.88 | 91.8, 92.0 | 70, 69 | 151, 146 |
| Plan on 75% of the link, or on all | 96.70, 96.93 | 91.8, 92.0 | 70, 68 | 149, 145 |
| Urgency to the power of 1.5 | 96.89 | 92.0 | 68 | 145 |
| A full refresh of four times the size, or of a quarter | 96.41, 96.84 | 91.3, 92.0 | 74, 68 | 153, 143 |
| The first tier must last with 90%, and not 80 | 96.84 | 92.0 | 69 | 145 |
| Excuse half a repeat, and not 1.5 | 96.80 | 92.0 | 70 | 146 |
| *With [off-site copies that give way](off-site-schedule.md), and the weights below* | 97.13 | 93.1 | 61 | 145 |
| And copies count for 26% less with each hour until they leave, so that the last to leave are given up | 97.18 | 93.0 | 60 | 138 |
| And moves of three minutes get the second deadline | 96.97 | 92.4 | 46 | 144 |

On two seeds, renewing off-site copies from 3.6 hours and not three changed nothing. Never renewing them on a full link gained 0.45 points, and took the p99.9 only from 124 to 118.
The lower urgency cut all waits together from 262 hours to 234. It was chosen on real nodes, and there was no time to try it on those, so it stays.

I did not build one idea. Holding the way in still from 14:00 would free nine minutes of acknowledgements, which is four trips. But that direction is full all night too, and by my estimate the next morning would lose thirteen.

**So the p99.9 stays missed.** [The bound](full-evenings.md#the-bound) does not rule it out, since it leaves out acknowledgements and off-site copies, and knows each block's rate. What meets it is a fifth more link.

| The office's link, Mbit/s, on seed 202 | On time, % | Waits over 45 minutes | p99.9 |
|---|---|---|---|
| 100 | 97.6 | 258 | 135 |
| 110 | 98.7 | 97 | 93 |
| 120 | 99.3 | 13 | 27 |

## The unluckiest regular

Each late trip among the last eight made a desktop's copies worth 1.35 times as much. A heavy desktop costs 2.2 ordinary ones, so it was safe only after its third. Somebody with twelve trips can afford three.

| Weights after one, two and three late trips, on seed 202 | On time, % | Regulars who are late on a fifth of their trips |
|---|---|---|
| 1.35, 1.8, 2.5 | 97.49 | 6 |
| 1.2, 1.7, 4.5 | 97.50 | 7 |
| 1.2, 3, 4.5 | 97.42 | 1 |

I had expected the second row to do it, but a weight that comes after the third is too late. With moving ahead off it also cost 0.1 points, since there many reach it.
So the weights are 1.2, 2.6 and 3.3, and go no higher until a user is due a turn. With the changes below, seeds 202 and 203 went from 4 and 10 such regulars to 2 and 5. Seed 203's unluckiest went from 71% to 75%.
That cost 0.03 points, and 0.35 of the worst rush. The evening of the cut lost 1.3 and 2.5.

## With moving ahead off

The way in then has 35 hours of copies waiting, and about a hundred people work across it all day. The hourly account showed two wastes.

- A link was [swamped](swamped-links.md) while its late moves came to two hours. They dwindle as their users go home, so each evening it spent half an hour on moves whose users were about to leave.
- A large move was admitted if the better copies could go within the hour. On such a link they never make that up. The brown-out's morning had 63% on time.

| Seed 201 | On time, % | Worst rush with a failure | Hours waited | Never came |
|---|---|---|---|---|
| As it was | 93.70 | 63 | 9,215 | 775 |
| Twelve hours of copies also swamp a link | 93.91 | 60 | 8,769 | 775 |
| *With that, the new weights, and off-site copies that give way* | 93.93 | 60 | 8,677 | 767 |
| And the better copies must go within 24 minutes | 94.14 | 73 | 8,860 | 783 |
| Or future churn counts 1.6 times in a desktop's cost | 93.98 | 62 | 8,436 | 717 |
| Or a discount over 14 hours, and not a day | 93.75 | 63 | 8,548 | 690 |
| Or be ready for a day with a chance of 25%, and not 40 | 93.83 | 61 | 8,973 | 802 |
| On a swamped link only: within 20 minutes, or 10 | 94.10, 93.94 | 77, 75 | 9,132, 9,161 | 823, 813 |
| Within 10, and churn counts 1.6 times, or 2.5 | 94.23, 94.15 | 78, 78 | 8,580, 8,418 | 732, 680 |

I kept 12 minutes and 1.6. Seed 203 went from 93.54% to 93.97%, and from 10,210 hours to 9,584, so the gain is not taken from those who wait. The weight changed no day file by over 0.02 points on 16 seeds, when it was 1.5.

Copies alone must not swamp a link, because a site that has just been upgraded has days of first off-site copies to make. Late moves alone must not either. With moving ahead on, one bad morning of seed 202 passed two hours of them,
and 15 people then waited four to nine hours beside copies that the night would have made up. In one run a desktop never came. **So a link is swamped once it has both, and until the copies are under twelve hours.**
With four hours for twelve, seven desktops never came, and day-churned.toml lost 0.9 points. The rule took month-day.toml's waits from 77 hours to 70, and its p99 from 169 minutes to 149, at the same share.

weekends.toml went from 99.69% to 99.67%, and shifts.toml stayed at 99.93%.

## month-day.toml

Its seeds differ by several points, so five say little. On 64 new ones, from 8101, 2d975de8 has a mean of 88.4% and d57ed166 has 89.1%. The gain is that of off-site copies that give way. I did not trace why 32 earlier seeds had 86.9%.
Its p99 cannot be mended by order either: the dead node alone adds two hours to the way out.

## The judged seeds

They were played once, with b9fe649b's code, five at a time on a machine with a load of about 15. [performance.md](../docs/performance.md#a-month-simulated) has them. All five meet every goal of month.toml but the p99.9.
With moving ahead off, 640 to 780 desktops still never come. Each month took 130 to 134 s. 2d975de8 took 226 s of one core on a busier day, and the two were not timed in turn.

**metro-month.toml was not played,** so neither its share nor its time is known. An eighth of it was, for all four weeks, with c876e895, seed 201 and steps of 2 s. It took 415 s of one core.
It had 96.6% on time, and 457 trips whose desktop never came, but its cut of three days takes one suburb of nine, and not of seventy. 95% of its off-site copies were at most 32 minutes old, and the oldest 689.
