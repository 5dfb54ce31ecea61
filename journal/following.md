# Making a desktop follow its user

**The problem.** A needless move costs a freeze and, on a first visit, minutes of a shared uplink. A late one costs only some milliseconds for a while.
The only evidence is round trips, over radios that jitter.

**The bench.** `go test ./internal/follow/policy -bench . -benchtime 40x` runs 40 seeds in a simulated city of 200 sites about 8 km apart, at 3 ms a kilometre.
The noise is invented, not recorded. "Wifi" has 3 ms of jitter, 2% spikes, 1% loss, and hourly on each path a queue of 10 to 40 ms for up to a minute.
"Cellular" has 12 ms, 5%, 5%, three times the queues, and a blackout of up to 30 s every ten minutes.
A *day* is 8 hours midway between two sites, in which every move is waste. A *commute* is about 11 km in 28 minutes. A *jump* is a laptop that wakes far away.

Each row changes one thing from the chosen policy. Cells are wifi / cellular.

| Policy | Moves in a day | Gateway changes in a day | Moves in a commute | Seconds to ask after a jump | Probes a second in a day |
|---|---|---|---|---|---|
| Chosen | 0 / 0.13 | 0 / 1.5 | 1.7 / 1.8 | 32 / 35 | 1.2 / 2.2 |
| The latest sample, not the least of 10 | 4.6 / 8.4 | 13 / 118 | 1.9 / 2.5 | 72 / 110 | 5.8 / 7.0 |
| Their mean | 18 / 38 | 456 / 793 | 2.7 / 4.3 | 1082 / 1101 | 4.5 / 6.0 |
| Their median | 0.03 / 23 | 0.13 / 507 | 1.8 / 2.9 | 446 / 2766 | 1.4 / 4.7 |
| No margin | 32 / 35 | 1374 / 1270 | 2.7 / 3.4 | 76 / 82 | 6.7 / 6.9 |
| Never wait 90 s | 4.7 / 15 | 17 / 65 | 2.0 / 2.7 | 33 / 38 | 1.2 / 2.3 |
| Always wait 90 s | 0 / 0 | 0 / 0.75 | 1.7 / 1.6 | 111 / 114 | 1.2 / 2.2 |
| Probe every site every second | 0 / 0.3 | 0 / 1.8 | 1.8 / 2.1 | 21 / 23 | 200 / 200 |
| No sweep after the first | 0 / 0.13 | 0 / 1.4 | 1.8 / 1.9 | 105 / 274 | 1.2 / 2.2 |
| No slowing at rest | 0 / 0.03 | 0 / 0.33 | 1.7 / 2.0 | 32 / 36 | 3.8 / 3.8 |

The other rules were tuned with the least of 10, so the table overstates how bad a mean or a median must be.
On a commute the desktop is on average 1.4 / 1.2 ms further than the nearest site, and probes cost 3.2 / 3.6 a second.
For 12,000 commuters at once that is about 43,000 probes a second over all sites, against 2.4 million for probing everything.

**Wrong guesses.**

- A margin and ten seconds of patience were expected to be enough. They gave 3 and 29 moves a day, because a queue outlasts ten seconds.
  What fixed it is that a queue can only add delay: if the other site has come *closer*, the user has moved, and otherwise it is worth waiting.
- Forgetting a site's samples after a blackout made the first noisy sample its usual round trip, and the next ones an approach: 19 false hints a cellular day, and 1.7 once they were kept.
- The usual round trip at first could only rise. Each queue ratcheted it up, until a site at rest seemed to have come closer: 1.3 moves a cellular day, and 0.13 once it could fall too.
- In a tunnel the near sites were marked lost first. That set off a sweep, and on coming out the user was sent through a gateway up to 260 ms away:
  36 changes a day. A miss now counts only if another site has answered since the last, which left 0.8.

**Hints.** A hint once a site is a quarter closer came 395 / 464 s before the move, with 2.2 / 3.0 hints a commute. At an eighth it is 527 / 608 s, with 2.4 / 3.7.
The eighth was chosen: a first visit needs minutes, and a wrong hint costs only idle link time and standby space. About 97% of moves had been hinted.

**On real nodes,** with the default pace and a laptop that jumped 120 ms, the hint came after 6 s, the gateway changed after 14 s, and the move was asked for after 21 s.
An idle `connect` with three sites sent 521 bytes a second before its probes had slowed.

**A place for the user in the lab.** An ordinary site would have put the user behind the destination's uplink, so that even the nearest desktop was a WAN trip away.
A roamer's packets cross its own link and a distance for each site. That needs the packet shaper, so a network with roamers does not use netem.

## When `connect` acts

`connect` measures the round trip to each site. One site is **clearly nearer** than another if its round trip is a quarter shorter, and at least 6 ms shorter.
The times below are for the default `--interval 1s`, and scale with it. With `--follow=false`, it asks for no moves and no copying ahead.

| When | What `connect` does |
|---|---|
| A site is getting closer | It has the desktop [copied ahead](../docs/moves.md#where-to) to that site, when the link has nothing else to carry. |
| A site has been clearly nearer than the gateway's for 3 s | It changes to a gateway there. |
| A site has been clearly nearer than the desktop's for 10 s | It asks for a move. |
| The current site has become slower, and no other has come closer | It first waits 90 s, since the site may only be congested. |
| The move would return to a site that the desktop left in the last 15 minutes | It first waits from 20 to 320 s, so that a user between two sites does not keep moving. |
| A site refuses the move, as when it is full | It asks the next nearest, and the first again after 15 s and then ever less often. |
| Someone else moves the desktop | It asks for it back after 15 s, and later each time, up to 10 minutes. To keep the desktop there, [pin it](../docs/users.md#pins). |

Measuring costs under four small packets a second, even among 200 sites.

## The waits as they stand

`connect` measures the round trip to each site, with under four small packets a second. It has the desktop [copied ahead](../docs/moves.md#where-to) to a site that is getting closer.
It asks for a move once a site's round trip has been shorter by a quarter, and by at least 6 ms, for 10 s. If that site refuses, it asks the next nearest. With `--follow=false` it asks for neither moves nor copies.

It waits 90 s if the present site has only become slower, since that may be congestion. It waits 20 to 320 s before a return to a site that the desktop has just left, so that a user between two sites does not keep moving.

## The rules of following, as they stand

These passages were taken from the manual for release 6.

`connect` measures the round trip to each site. One site is **clearly nearer** than another if its round trip is a quarter shorter, and at least 6 ms shorter.
The times below are for the default `--interval 1s`, and scale with it. With `--follow=false`, it asks for no moves and no copying ahead. That is the default with an operator's client file, so that a support call does not pull a desktop away from its user.

| When | What `connect` does |
|---|---|
| A site is getting closer | It has the desktop [copied ahead](../docs/moves.md#where-to) to that site, when the link has nothing else to carry. |
| A site has been clearly nearer than the gateway's for 3 s | It changes to a gateway there. |
| A site has been clearly nearer than the desktop's for 10 s | It asks for a move. |
| The current site has become slower, and no other has come closer | It first waits 90 s, since the site may only be congested. |
| The move would return to a site that the desktop left in the last 15 minutes | It first waits from 20 to 320 s, so that a user between two sites does not keep moving. |
| A site refuses the move, as when it is full | It asks the next nearest, and the first again after 15 s and then ever less often. |
| Someone else moves the desktop | It asks for it back after 15 s, and later each time, up to 10 minutes. To keep the desktop there, [pin it](../docs/users.md#pins). |

Measuring costs under four small packets a second, even among 200 sites.
