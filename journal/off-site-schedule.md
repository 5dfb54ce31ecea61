# When an off-site copy gets the link

## The problem

Copies should be at most four hours old, and 95% at most one, for at most 0.3 points on time. The first schedule renewed a copy in idle time from 30 minutes, and bid against copying ahead from 45.
A commuter's copy was always in their standby, where it seemed nearly free. The simulator showed that it is not. On a full link, the policy wins by sending nothing for the dearest desktops and for those who will not come, and a renewal sends their disks anyway.

## Options

These are simulated, before acknowledgements were. month-day.toml has seeds 101 to 116, and month.toml 101.

| On time, % | month-day.toml | month.toml | With moving ahead off |
|---|---|---|---|
| No copies | 89.67 | 98.44 | 94.03, or 94.4 with [a longer wait](full-evenings.md#with-moving-ahead-off) on a swamped link |
| Bid from 45 minutes | 87.59 | | |
| From 45, at a tenth of the worth and rising half as fast | 88.34 | | |
| From three hours | 88.44 | | **88.59**, and some never got a copy |
| Never, so that copies grow 14 hours old | 89.62 | | |
| **From three hours, and leave a swamped site** | Within 0.2 of the row for three hours | 98.24 | 94.41, with that longer wait |

What is left cannot be had at four hours. A desktop at the office has one way out, so those that are given up save only their memory, and a fifth more must be.
With acknowledgements, seeds 102 and 103 of month.toml lost 0.28 and 0.23 points to copies. weekends.toml lost nothing.

## Leaving a swamped site

A desktop at home has idle neighbours. Its copy goes to one once it is two hours old, if its own link has room and the office's has two hours queued. It stays there until the next move.

- **A flow could not tell which link held it.** It compared its two offers, but in a crowd even an idle end offers nothing to all but eight. A scheduler now tells a copy the length of its queue, and only if it is full.
- **My first rule left after ten minutes, and month-day.toml fell to 60%.** The first copies that followed filled the suburbs' links, so desktops at the office left those too, and sent whole disks through the one link that mattered, at a worth of 16 trips each. The worth now stops at half a trip.
- Leaving a queue of an hour sent every disk afresh in a brown-out. Hence the two hours, of both age and queue.
- Worth fell off exponentially before its time, so at 30 minutes a renewal was behind all other spare work. It now rises evenly until then.

## Copies that are no part of a standby

An eighth of the metro was played for three days of the patch week, with its first copies in place and a village cut off. Its p95 was 116 minutes, since residents' copies that had landed at an office waited there each evening.
Letting those bid from 45 minutes gave a p95 of 73 and a greatest age of 230, with 98.73% on time against 98.76% with no copies. Weekends and an ordinary week should lower the p95, but that was not measured.
The month's judged seeds were played just before this rule. It changed month-day.toml's mean by −0.1.

## Giving way

day-churned.toml fell from 80.9% to 75.6 on real processes. Once the simulator played phases with copies, it fell too, from 81.7 to 77.9: ten more late trips, all in the evening.
The office's way out is full all day, and the policy gives up about 35 desktops. Renewals sent their disks anyway, in place of ten other desktops.

Each cell has the share on time, and in brackets the copies' p95 and greatest age in minutes. They are means of seeds from 101 on: three or four for a day file, and six for month-day.toml.

| Simulated | day-churned | day-crowded | day-lifelike | month-day |
|---|---|---|---|---|
| No copies | 82.3 | 94.2 | 95.9 | 91.3 |
| As it was: the worth doubles every 7.5 minutes from three hours | 78.6 (175, 334) | 92.8 (168, 279) | 95.7 (152, 256) | 90.1 (170, 436) |
| Bid from twelve hours | 82.4 (511, 820) | 93.9 (481, 723) | **94.8** (427, 665) | 90.9 (510, 783) |
| As it was, but a renewal that loses the link bids again, as in all rows below | 78.4 (174, 356) | 92.8 (168, 278) | 95.7 (157, 260) | 90.4 (171, 504) |
| Bid from twelve hours | 82.6 (510, 818) | 94.2 (481, 729) | 96.1 (478, 647) | 91.2 (521, 748) |
| Double every two hours | 80.9 (298, 697) | 93.9 (232, 717) | 95.9 (162, 636) | 90.7 (178, 599) |
| Every four | 82.4 (383, 709) | 94.0 (252, 728) | 95.8 (162, 636) | 90.9 (180, 657) |
| **Every four, behind an hour's queue** | 82.2 (381, 708) | 94.0 (252, 725) | 95.7 (157, 260) | 91.0 (178, 646) |
| The same, behind two hours' | 82.3 (383, 709) | 94.0 (249, 730) | 95.7 (157, 260) | 90.1 (171, 526) |

The third row showed a second fault, since a later bid made day-lifelike.toml worse. A renewal that had begun in a moment of idle time kept its sender until it was done, at the rank of spare work. The early bid had hidden that, by ending the wait at three hours.

The chosen row has nearly all the trips of the fifth, with far younger copies, and it leaves a link that keeps up as it was. No row meets both goals: the bytes that keep every disk within four hours are the bytes of those trips.
Trips won because a late desktop's copy is made by its move some hours later anyway, and `status` names the copies that are over their goal meanwhile.

## What was not adopted

A new desktop's copy could go where most of its neighbours work, which makes a first visit cheap. That gained month-day.toml a point. But it delays the first copy by hours on a guess, and pays only because the generator's new desktops all visit on the next morning.

## What is missed, or not known

- After a cut of 72 hours, a suburb's disks have changed by about 20 hours of its link. No schedule has them four hours old at once, so the report gives that time apart.
- A calendar begins with no copies, and a suburb of the metro takes about five days to make them all.
- Behind a full office link the ages are missed: month.toml has a p95 near two hours and a greatest age of six or seven.
- **metro-month.toml itself has not been played to its end with copies.** One run was stopped after 850 s, on 32 cores that it shared with nine others.

## The schedule as it stands

| | |
|---|---|
| Where | At the site of a [standby](../docs/moves.md#standbys), if there is one. Otherwise the disk alone goes to one of four sites, evenly. It takes the overlay and its layers on three nodes there, and no memory. |
| The first copy | Begins 2 to 10 minutes after the desktop's creation, its site's upgrade, or the loss of its last copy. A desktop that moves leaves one behind. |
| Renewal | After 30 minutes, with the blocks that have changed, in the link's idle time. From 45 minutes, or three hours if it is part of a standby, it bids against copying ahead, but never against a move that can be on time. |
| Another site is picked | If that one is lost, removed or drained, has no room or no idle link, or takes nothing for an hour. A standby's site is left, until the next move, if the copy is two hours old and that site's link has two hours of copying queued. |
| Short of disk | A copy is evicted before any standby that a move is likely to use. Its desktop's site is told, and records `desktop.offsite-lost`. |
| No renewal | While copying ahead is off or moves are paused, while a move to the copy's site is half done, or while the desktop keeps changing over 64 MiB faster than the link carries that. |

A standby's checkpoint may be up to 15 minutes later than the list says, and `desktop standbys NAME` asks each site for its own. It gets one whenever copying ahead has nearly caught up with its disk, for at most 256 more bytes a second, and on an idle link every 45 s to 20 minutes.

Each of three nodes keeps the latest checkpoint as hard links in `desktops/NAME.ID/checkpoints`. So it takes space only for files that have since been compacted: at worst as much again as the disk, which counts towards `standby_quota`.
It outlives a change of the disk's size. The desktop is recovered with the larger of the checkpoint's size and the one that its standby last heard of.
