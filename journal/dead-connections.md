# Noticing dead connections

A lease lasts 2 s, so the Control and Bulk lanes must work again within about 200 ms of an outage's end. A WAN stream must notice a dead path in
seconds, and yet outlive a slow reader or a slow link. The figures are from loopback, where a socket filter that drops everything plays the outage.

## Streams

The plan was `TCP_USER_TIMEOUT`. But Linux also counts time spent facing a zero window: set to 3 s, it ended a connection after 3.5 s
although the peer was alive, answered every probe, and was only not reading. A destination that waits for its disk looks just like that.

Instead both ends send keepalives each second, and a connection is closed when `TCP_INFO` shows no segment at all from the peer for 6 s.
A blocked sender sends no keepalives, but it hears the reader's.

| Case | Result |
|---|---|
| The reader stops for 30 s | Survives |
| Then the path dies | Closed after 6.0 s |
| Both ends write and neither reads, for 30 s | Survives; this case is exempt, as neither end sends keepalives |
| One stream, and a `tbf` link drops from 100 to 2 Mbit/s | Survives, at 1.9 Mbit/s |

A queue that holds more than 6 s of traffic would still look like a dead path.

## Lanes

TCP doubles its wait after each unanswered retransmission, so it comes back about as late as the outage was long. A short timeout would cure that,
but it would also throw away messages whenever a loaded machine was late with an acknowledgement.

So a lane that has had nothing acknowledged for 100 ms, beyond two round trips, starts a new TCP connection every 50 ms. It gives up the old one
only if a new one is answered while the old one is still stuck. A slow path delays both alike, and the old one is kept.

Time from the outage's end to a delivered message, the worse of two runs of `BenchmarkOutage` (as root, with `-tags external`):

| Outage | TCP alone | With the probe |
|---|---|---|
| 250 ms | 416 ms | 33 ms |
| 700 ms | 825 ms | 39 ms |
| 3.5 s | 3,132 ms | 19 ms |
| 9 s | not run | 35 ms |

The price is that a single lost packet with nothing behind it can cost a reconnection and its message, where TCP would have delivered it after 200 ms.
Loopback has no ARP. On Ethernet, a neighbour entry that has failed can add up to the kernel's `retrans_time_ms`, 1 s by default.

## Who keeps a place at a full desktop

These passages were taken from the manual for release 6.

Running `connect` again as the same user on that machine frees the place sooner, by a note in `~/.cache/driftdesk`.
Clients that have left keep a place while their input waits for the guest, but those of one token can share it.
