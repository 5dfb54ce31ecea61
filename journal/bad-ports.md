# A node with a bad port

## The problem

On separate machines, three moves off a node whose port had fallen to 5 Mbit/s, with 150 ms of delay, took 63 to 83 s, and one was refused. On a port that lost 30% of its packets, desktops waited up to 0.9 s for a write.
The site noticed both within seconds and gave the node nothing new. But its own desktops stayed there, and suffered.

The lab shapes only uplinks. So I routed one lab node's packets through a small shaper in its own namespace, with a queue of 200 ms, and ran the desktops of `sick-disks.toml` with smaller overlays.
That shapes only what the node sends. It gave the same picture: moves of 30 to 83 s, and one refused.

## A slow port

The port had room. The desktops' replicated writes took 2 Mbit/s, and each move had only a few megabytes to send. But nothing in the node knew the port's rate:

- Copies ahead took all that was left, so the queue stood full before any move was asked for.
- Each move was granted the site's 100 Mbit/s. It began with a sprint of megabytes at that rate, of which the port dropped most, along with the desktops' writes.
- A write that then took over 500 ms ended the attempt, since an attempt carries the desktop's history.
- A stream from the pool remembered a round trip of 4 ms. The added delay looked like a queue, so no lull came.

| Build | The five moves off the node, s | Waits over 500 ms |
|---|---|---|
| Before | 30, 54, 75, 75, and refused after 83 | 84 |
| No copying ahead, and one move at a time | 16, 33, 40, 44, 75 | 45 |
| Also a rate that follows the port's queue, and new streams | 5, 7, 9, 10, 16 | 10 |
| The rate falls after one round trip, not three | 4, 4, 10, 12, 14 | 10 |

Each row is one run with seed 1, on a machine that other work held at a load of 50 or more. In the last two, eight and nine of the ten waits came in the first four seconds, before the node knew or just after.

I first made the moves take turns by a lock. A first visit would then have held the port for hours against a regular's few seconds. The scheduler already orders moves and can limit a node's sessions, so the node now tells it "one".

The schedulers could have found the rate, as they do an uplink's. They would have taken one node's port for the whole site's link, so the limit is in the flow.
It never falls below 256 KiB/s. Desktops' own bursts of writes also make a queue, and a move that always gave way to those would never take any of them off the node.

A capped port also drops packets, and the loss may be noticed before the delay. A port that has both now counts as slow.

## A lossy port

A write waits for either of two peers, over TCP. Linux sends a lost segment again after 200 ms at the least, and doubles that. So two losses in a row on both connections make 600 ms, which at 30% happens once in some hundred writes.

| Option | Verdict |
|---|---|
| Send writes as datagrams with parity | A second transport for the most frequent message, for a rare fault |
| Repeat sooner above TCP | The repeat waits behind the lost segment |
| **`TCP_RTO_MIN_US` of 20 ms, inside a site** | Two socket options. Linux before 6.15 lacks them, and is as before |

In 50 s of 30% loss there were 5 waits of 0.5 to 1 s before, and none after. A run in between, while the machine's load passed 200, had 12.

## A move that names a sick node

A move to a named node with a slow disk paused its desktop twenty times before it was refused. The receiver knows that it is ailing, so it now refuses at the greeting, which also serves the dry run.
The ledger could have refused instead, but that changes what an entry means, and needs a new version. A move to a node with a bad port often works, so that gets one attempt.
A lack of CPU refuses nothing: on a busy site that mark passes from node to node, and would turn late moves into refused ones.

## What a node with a slow port does

Desktops' writes cross their host's network port to reach the other replicas, so they wait behind anything else that it sends.
A node with a slow port therefore copies nothing ahead, and puts off copying standbys to their heirs. It sends one move to another site at a time,
and only as fast as adds under 30 ms to the port's round trip.
After 30 s the site drains the node, one desktop at a time and at that same pace.

## What a node does behind a slow port

These passages were taken from the manual for release 6.

A node with a slow port therefore copies nothing ahead, and puts off copying standbys to their heirs. It sends one move to another site at a time,
and only as fast as adds under 30 ms to the port's round trip.
After 30 s the site drains the node, one desktop at a time and at that same pace. A port whose round trip leaves no room for a freeze cannot be drained.
