# Simulating a month

## The problem

A policy for the month is chosen by playing it many times, so month.toml should take two minutes and metro-month.toml fifteen. As it stood, the simulator took 5 minutes for the first, and had not finished one day of the second after a minute.
The times here are processor times on a machine that was always busy, and vary by a third. [performance.md](../docs/performance.md#a-month-simulated) has those of a quiet one.

Events were already the clock, and churn was already lazy. There is no idle time to skip: a standby is confirmed at every look, all night and all weekend. Two thirds of the time was in `Schedule.Plan`.

## What was tried

On time is month.toml's, for seeds 1 and 2. The second pair has 0.7 times the commuters, where the link is not overwhelmed, since a better policy will be there.

| Change | On time, % | With fewer | Time | Kept |
|---|---|---|---|---|
| None | 84.1 | | 357 s | |
| Running sums in the schedule, and the simulator's own waste | 84.1, 83.7 | 93.0, 93.1 | 150 s | Yes |
| With that, terse flows | 84.2, 83.7 | 93.0, 93.2 | A tenth to a fifth less | Yes |
| Terse, and the forecast's looks, 15 to 60 minutes apart | **82.7, 82.4** | **89.9, 90.1** | 31 s | No |
| Terse, and every third look | | **90.5, 90.6** | | No |
| Terse, and every sixth look | **82.7, 82.6** | **89.9, 90.0** | 51 s | No |
| Steps of 250 ms | 84.2, 83.8 | 93.2, 93.3 | | |
| Steps of 500 ms | 84.4, 83.9 | 93.2, 93.4 | | For large calendars |
| Steps of 1 s | 84.7, 84.1 | 93.4, 93.6 | | |

### Running sums

A plan was meant to cost by the moves and users, and hardly by the copies ahead that wait. It read all of those up to four times, and looked up sites and nodes by name in lists. A tower has 5,000.
The schedule now keeps their sums as they come and go, and counts lanes only if a plan needs them. The old and new schedules gave the same grants on 8,000 random histories, and thirteen runs of scenarios with phases gave the same reports to the byte. Real nodes gain the same.

### Looking less often

This was my first guess, and is what the forecast does. It is four times as fast and three points wrong, even at every third look. I believe the cause is that the policy tells a hot page by how many scans have seen it change,
so fewer scans make it send hot pages again and again, but I did not trace it. The looks are part of the policy, and a simulator for tuning it must not thin them. **The forecast may have the same bias.**

### Terse flows

With the sums in place, metro-month.toml still made 7.5 million demands in its first eight hours, for under a million events. When one transfer fills a suburb's link, its scheduler withdraws its offers from the dozens that wait for their offices,
and makes them again as the transfer ends. Each flow tells both schedulers each time, and each of those plans. Real nodes follow the same rule, so this may be worth a look there too.
A terse flow tells only a scheduler that is offering it something.

### Steps

Even terse and with the forecast's looks, a day of the metro took 40 s on one core, against a budget of 32. So it needed many cores.

- Sites cannot simply run apart. Every suburb sends to every office, and a demand takes no time.
- A part for each office, with its own copy of the suburbs' schedules, would lose the order between offices, and the largest part would be a third of the work. I did not build it.
- Giving demands their real delay of 20 ms would leave about 35 µs of work between barriers, which is about one plan of a tower. I did not build that either.

So demands and grants are exchanged every 500 ms, and desktops keep their exact times. A grant is then half a step late on average, and a flow makes that up. What is left is a link that carries a little too much:
0.4% at 250 ms and 1.5% at 1 s on a weekday, and up to 3.5% at 1 s on a weekend, when sessions are shortest. A step's cost is its slowest part, which is a tower's plan. Over the first day those came to 25 s at 250 ms, and 15 s at 1 s.

Half a step takes tens of microseconds, so the helpers spin, and the caller does whatever they have not begun. The parts are fixed at 24, which makes the report the same on any number of cores.
month.toml has too little work in a step to gain from this.

## A correction to the model

A standby that is weeks stale was charged for each small write since, and for the whole page if that had been rewritten as well. The touches alone grew towards 8 GB. In one day the overlap is a few percent, so phases keep it, and their results stand.
In a calendar a rewritten page now takes its small writes with it. That alone took month.toml from 83.0% to 84.1%.

## Offers that stand

With off-site copies, month.toml took 209 s and metro-month.toml never ended. An hour of the metro's morning took 19 s of one core, so its month was about 10,000.

I looked for something that grew with the sites, and counted first. That hour had 220,000 sessions, 9 million grants, and 46 million flows visited by plans.
A scheduler offers its link to eight waiting copies for each other site, withdraws the offers whenever a transfer fills it, and makes them again. Terse flows had stopped answering those, but still got them.

With `Schedule.Terse`, such an offer stands until it is taken up, and plans do not visit the flow meanwhile. The flow then hears its true rate. Real nodes leave it off, since there a flow would send at the old rate for a round trip, and 25 grants a second cost a site little.

The second figure is for two seeds of [the bad week](month-misses.md), on a busy machine.

| Each with those above | The metro's hour | The bad week | Its share on time, % |
|---|---|---|---|
| Before | 19.0 s | 42 s | 96.97 |
| Offers stand | 10.5 s, 2.1 million grants and 7 million visits | 38 s | 97.01 |
| A copy reports its progress at each half, and not each tenth | | 37 s | 97.02 |
| A limit above the offer is no news, and a correction goes to one scheduler | | 34 s | 97.08 |
| The queue is stored from its tail, and a scan's inner loop is written out | | Within the noise | 97.05 |

Three more changes were not measured by themselves. The queue keeps its keys beside its entries. Users' comings and goings are played by their shards, and no longer on one core between steps.
A first off-site copy that waits is sized hourly: the metro's first days had 700,000 scans an hour, nearly all of those.

To my surprise, steps also became truer. So they are now three times as long, which gives each core more to do between barriers. At 2 s, the test's crowded morning was 2.2 points too kind, where it allows two.

| Step | 500 ms, before | 500 ms | 1 s | 1.5 s | 2 s |
|---|---|---|---|---|---|
| Points that it adds to the bad week | 0.47 | 0.06 | 0.12 | 0.11 | 0.18 |

A day of an eighth of the metro had 99.47% with every demand played, 99.47% in steps of 500 ms and 99.43% in steps of 1 s. I feared that old offers would overfill the suburbs' links. A full one carried 95.6 Mbit/s, against 96.4.

Two things were not kept. Confirming a standby less often while it is far from leaving saved 2 to 4%, since a full link makes its sessions rare anyway.
Looking a half or a third as often at such desktops saved 14% or 21%, and was 0.11 or 0.17 points wrong. What is left of month.toml's time is spread thinly: no function has over 4%.

## The whole metro

On one core its first day took 245 to 270 s, and an eighth of it 15. So a desktop costs about twice as much in the whole.

| Cause | Share of that day | What was done |
|---|---|---|
| Counting lanes read a queue of thousands, if few nodes had all the copies that could send | 11%, and a quarter at times | Each node's are counted as they come and go. Real schedulers gain the same. A sorted list of the able flows was tried first, and was walked just as far |
| Each swap in the heap of timers wrote to a far desktop | 7% | A wheel of slots, and a small heap for the slot that has come |
| Finding a flow by its name at each demand | 4 to 8% | The simulator keeps each flow's seat |
| Misses of the address cache | A fifth, in the first six hours | Huge pages |

The rest is flat, and mostly waits for memory. The wheel left rotas.toml's and uneven-links.toml's reports the same to the byte. Lanes are counted as before unless senders' sessions weigh differently, which they never do here.
On 32 quiet cores the first seven hours take 6.9 s, against 8.7 to 8.9. So the gain is a fifth. **What the earlier tries lacked was a quiet machine:** at a load of 180, three cores gave two, and each step waited for whichever thread had lost its core.

Seed 9401 then took 786 s and 15,900 s of processor time, much of it spinning. Half of that went on the first five days, when thousands of moves wait for their first copies and a tower's plan is a step's longest part. The machine's host also withheld 2,500 s, so it may be quicker than this. That was before the simulator charged for moves to third sites, which changes the other months by at most 0.06 points.

It has 99.26% of 170,392 trips on time, and misses two other goals. 487 desktops never came, and 553 late trips were put down to outages, of which the longest cuts a suburb off for three days.
Three moves count as away from a connected user. I did not trace them. A stepped run hears of a user up to 1.5 s late, which may be the cause.

## The site lease

A site that has not been in touch with most sites for seven days, or has lost power since it was, now stops its desktops until it is in touch again. None of the shipped calendars comes to that.
