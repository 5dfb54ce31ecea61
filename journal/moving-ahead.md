# Moving ahead

## The problem

month.toml had 85% of trips on time, and an oracle for who is coming had raised that only to 88.7% ([who-is-coming](who-is-coming.md)). The office's way in was full at all hours, and its way out 18% full.
Its 875 desktops change about 1,350 GB on a weekday, and one direction carries 1,020. No order of sending fixes that. Both directions together carry enough, if about half of the desktops spend their time at the office.

All figures are simulated. A month has seed 101, where under 0.1 points is noise, and month-day.toml seeds 101 to 112 unless it says otherwise. Seeds 1 to 5 were played once it was tuned, and again after the fix under [what it costs](#what-it-costs): [performance.md](../docs/performance.md#a-month-simulated).
The exception is month-day.toml's seed 1, which a test plays.

## What was chosen

**The policy learns the user, and not the desktop.** A desktop that has gone ahead makes no morning trip, so trips alone would forget the habit within weeks, and storing the move as a trip would keep it alive for ever.
A ledger therefore keeps 48 *uses*: where the user was connected or asked, from when until when. `Routine.User` makes the user's trips of those, and the old predictor runs on them.
The sheet's days vote as two earlier weeks would. A booking changes the day's chance by Bayes' rule, with the share of that user's bookings that were kept.

**The bulk goes as an ordinary copy ahead.** The desktop is simply expected to leave at the time at which it may go, which also makes it cheap and so puts it early in the queue. The move is requested once the standby lacks a 256th of the memory.
It takes seconds, so a user who connects hardly ever finds one under way, and the schedule needs no new class.

**It leaves after as long as it has usually been idle.** The lead is the lower third of the gaps between the last use at a site and the first at the next, and nine hours at most.
That one rule waits for somebody who reads mail at breakfast, and does not leave an office at lunch. Days of the week on which the desktop is never used do not count, so Monday's desktops go on Friday night.

**It needs a chance of 60%, or 30% where trips have had to queue.** It goes back below 20%. A request that undoes a guess never waits for copies ahead.

## What each part gains

Each row takes one part out of 30e21824, or of a build just before it, which has neither the 30% nor [the rule for a swamped link](swamped-links.md).

| month.toml | On time, % | Worst rush | Unluckiest regular | With moving ahead off |
|---|---|---|---|---|
| All | 98.4 | 96.6 | 77 to 83 | 91.9 |
| With no allowance for [scattered writes](scattered-writes.md) | 97.3 | 92.0 | 56 | 86.7 |
| Not waiting at work through days off | 97.7 | 93.0 | 71 | |
| With no bookings | 98.1 | 96.4 | 75 | 91.3 |
| With the patch neither published nor announced | 98.2 | 96.2 | 83 | 88.8 |
| Published, but its reboots not announced | | | | 91.5 |

Without the weekend at work, the way in carried a standing backlog of 260 to 770 GB all week, while the way out idled for two days.
Bookings and published patches matter far less than the fluid model said, since moving ahead has already made room.
The lab announces each desktop's night of the patch week, though not its hour. The calendar's format does not promise that, and it changed month-day.toml by nothing.

Three smaller changes show in month-day.toml, on seeds 101 to 116.

| | On time, % |
|---|---|
| Moving ahead, ten hours early and at 50% | 86.8 |
| A request says how long its user has already waited, as through a cut | 88.0 |
| And a standby's cost has its churn of the last two hours, without bursts. A reboot's memory had been taken for a rate | 89.0 |

Counting late trips among the last eight, and not only those in a row, took the month's unluckiest regular from 56% to about 80% and cost nothing that I could measure. That step also had two other changes.

## How sure to be

*Loose* is month.toml with `usual_percent = 50` and a jitter of 45 minutes. *Erratic* has 20 and two hours, 10% attendance at weekends, evening use on 70% of days, and 30% who book, wrongly on 40% of days.

| Chance needed | month.toml | Its sittings that fetch a desktop back | Loose | Erratic | month-day.toml |
|---|---|---|---|---|---|
| 30% or 35% | 98.5 | 1,906 | 98.5 | 90.8 | 1.4 under 50%, in an earlier build |
| 45% or 50% | 98.5 | 1,347 | 98.5 | 89.0 | 89.4 |
| 60% | 98.4 | 915 | 98.0 | 86.9 | 90.2 |
| 60%, or 30% after a trip that queued | 98.4 | 1,281 | 98.4 | 92.1, with the rule for a swamped link | 90.2 |

I first chose 60% from the two files that have goals. Erratic then showed that it depended on their people being predictable: where nobody reaches 60%, half of the link stays idle.
The right input is the price of each direction, which only the office's scheduler knows. A desktop's own slow trips stand in for it, and need no message.

A lead of four hours had 94.2%, seven 96.5% and ten 97.1%, in the first build. Later, eight to twelve were within 0.2.

## What it costs

`experiments/ahead` gives these for the four measured weeks, at the office.

| Moving ahead | On time, % | Freezes | With a user connected | Sittings that wait | And are late | Desktops: mean | Most | TB in | Out |
|---|---|---|---|---|---|---|---|---|---|
| On | 98.4 | 21,477 | 3,712 | 1,281 | 0 | 317 | 544 | 27.7 | 17.4 |
| Off | 94.1 | 17,070 | 8,535 | 4 | 0 | 113 | 490 | 29.6 | 7.2 |

The peak is the busiest day's attendance, so the office needs no more memory than for that, but uses nearly three times as much on average.
The first table had a peak of 897, which showed first visitors' desktops going back on the night after their one visit, to be deleted there. A habit now takes two trips.

With the office also cut off from 05:00 to 10:00 on a Tuesday, at 30e21824, 19 sittings at home were late that would not have been. But the month had 97.0% against 89.0%, since most who came found their desktop there.
So it is on by default. The simulator gives sites all the memory that they want, and a real one refuses once four fifths are taken.

## What lost, or was not built

`experiments/variants/ahead-options.patch` has the first two.

- Sending doubtful desktops later, by their chance to a power of 2 to 4, gave 98.4% and 89.3% to 90.0%. That is no better than a plain threshold.
- Not moving those who have a second office gave between nothing and 0.1 points.
- A new desktop could be copied to where its neighbours commute. First visits are four in ten of the month's late trips, so that might gain 0.7 points.
  But it would work only because the generator makes every new desktop the night before its one visit, and first visits stand for all that cannot be foreseen.

## What is still missed

**The regulars' p99.9 is about 100 minutes, against 45.** The goal allows 33 longer waits, and one run had 113. All but one were evenings, nearly all of days with over 500 at the office, and 99 were heavy desktops.
In use, 536 desktops change about 49 GB an hour, and the way out carries 42.5. It is full from 9:00 until 20:00, and 31 GB are still to go at 19:00. Letting a late move pass all copies after 30 minutes gave 99 minutes.
About a tenth of those bytes are pages that are written again after being sent, so I have not shown that one who knew every write must miss too. With a tenth fewer people the p99.9 is 15 minutes.

month-day.toml has the same evening, after a dead node has rebooted a sixth of its desktops. Its p99 is over two hours. Moving ahead makes that evening worse, since more desktops are on the node as it dies, and still gains overall.

**The bound** of 99.6% counts only the way in, and first visits by the byte. Half of the gap to it is evenings, which it leaves out.

The simulator charges a standby that has never been copied for its overlay and for each later rewrite of it. That overstates the stalest by up to 2.6 GB, and matters only with moving ahead off. I left it, so that old and new have one model.
