# Carrying users' connections

A connection must outlive moves and gateways with no byte lost, and a move may add at most 500 ms to a request, 250 ms at the median.
The shaped figures are from `gateway_shaped_test.go`: 80 ms, 1% loss each way, 100 Mbit/s, and 32-byte requests to the echo service.
The machine was a shared VM of 32 cores, with a load average of 20 to 100 throughout.

## Our own transport, or TCP

The TCP rows are a direct connection with no relay, which is the best that a TCP gateway could do. Each figure took 20 s.

| Transport | Ten clients asking: p50, p99, longest | Bulk, echoed | A request beside the bulk: p50, p99 |
|---|---|---|---|
| TCP, Cubic | 82, 385, 672 ms | 1.3 Mbit/s | 82, 380 ms |
| TCP, BBR | 82, 385, 439 ms | 77 Mbit/s | 117, 440 ms |
| Ours | 83, 100, 214 ms | 29 Mbit/s | 264, 341 ms |
| Ours, on a busier machine | 86, 118, 195 ms | 23 Mbit/s | 272, 436 ms |
| The same, without the early repeat | 86, 264, 278 ms | 23 Mbit/s | 280, 412 ms |

A lone request has no later packet to reveal its loss, so TCP waits 300 ms more. That and a freeze would pass 500 ms, and about one request
in fifty meets it. Sending each packet of a thin stream again after 15 ms removes nearly all of it, for at most 4 KiB more a round trip.
TCP's state could also not have moved with the desktop, so a layer of offsets above it would have been needed anyway.

TCP with BBR wins at bulk. Our window is 1 MiB, because all of it can be in a last delta, and a loss holds it up for a second round trip.
On a simulated path, one way, that gives 88 Mbit/s with no loss and 47 with 1%.

## One stream for all of a client's connections

A stream for each connection needs a ring for each: 1,000 rings are either too small for a WAN or too large for the desktop. It also needs its own
rules for opening and closing under replay. With one stream those are ordinary records. Fifty busy connections of 1,024 dirty at most 54 pages.
The price is in the table's last column: a loss delays every connection of the client. Streams for each connection were not built.

## Input during the freeze

The paused source copies input to the attempt's destination, whose held process keeps it. These two runs of 20 moves went side by side.

| | Added wait: median | Longest |
|---|---|---|
| With the copy | 126 ms | 249 ms |
| Without: the client sends again when it hears the new epoch | 227 ms | 349 ms |

A quieter run with the copy gave 76 and 187 ms. With the whole cluster on two cores of a machine at load 100, it gave 141 and 599 ms.

## No tickets

The plan was a ticket from the API, for the gateway to open. But nodes share no secret, so it would take one for each of 1,000 gateways, and a key
that lasts makes recordings good again after a restart. Instead the API lists public keys, and the client shows its token inside a Noise link.
The token follows the handshake rather than riding in it, since checking it can send messages across the WAN, and a forged address must not cause that.
A link is bound to one address, so a new address and a restarted gateway are one case.

## Latency on a LAN: the goal of 1 ms at p99 was not shown

Timestamps along the path of 2,000 requests, as medians:

| Step | Through another node | Through the host's own gateway |
|---|---|---|
| Four wake-ups of a process: gateway, desktop, daemon, client | 520 µs | 550 µs |
| Gateway to host and back | 465 µs | 14 µs |
| Two wake-ups of a goroutine | 87 µs | 82 µs |
| The session's code at both ends | 29 µs | 26 µs |
| The whole round trip | 1,189 µs | 706 µs |

So a client now moves to the host's own gateway when it is at that site. The p99 of that round trip was 1.3 ms in the best run, and 3 to 5 ms in most.
The 4 ms delay of acknowledgements looked guilty, but the tail is spread evenly over the four wake-ups, each with a p99 of about 1.4 ms under load.
For scale, a direct echo by socat took 0.10 to 0.26 ms at the median, and through a socat relay 0.32 to 0.46 ms, with a p99 of 0.9 to 3 ms.
It needs measuring on an idle machine.

With 1,000 connections, each asking ten times a second, the median was 20 ms: the client made a system call for each write, under its lock.
Leaving the sending to the last caller in line made it 2 to 6 ms, and took the most that it can carry from 17,000 requests a second to about 30,000.

## What the tests found

- When a simulated path fell from 50 to 5 Mbit/s, the sender went on overrunning it with 84% of its packets. Its ring was full of holes, so it took itself
  to be short of data, and such rounds never lower the estimate. A round with heavy loss now counts.
- After that fix it fell to 0.1 Mbit/s. Packets beyond the last of 128 reported ranges still counted as in flight, and left no room for repairs. Now it gets 4.3.
- Fuzzing opened a session with no route, by a stamp of zero.
- Of six bugs planted in `session` and `stream`, the tests caught four. Not resending on a new epoch only costs time, and now has a test.
  Believing an echo of another machine's clock is still not caught.

## A gateway that is alive and of no use

The [soak](soak.md) cut a node off from its peers but not from its clients, which no earlier test had done. The gateway kept answering that it was waiting for the desktop, and a client took any answer for a good link. Users waited out the whole fault.

The gateway could have fallen silent once it had lost its ledger. But it may have its ledger and still lack a path to the one host that matters, and only the client sees every such case as the same thing: no packet from the desktop.
So the client leaves after a second of hearing nothing else. When the desktop is really down no gateway does better, and the wait doubles up to 16 s, so that a site's users do not shake hands every second while it recovers.

## Lending memory and disk

Setting memory aside for services at boot would have changed every scenario's content and hot set. So it is borrowed at the first packet, and
touches that fall there are folded onto other pages. The disk's loan is an ordinary extent of the overlay, noted in the superblock, so the
checker's model, the audit and the read-back needed no change. The stand-in's audit at first skipped lent memory, since it must be told before each write. It now covers that too.

## The layers, as built

The packages are under `internal`, and each describes its packet format beside its code. The first two have no clock or socket of their own.

| Package | Job |
|---|---|
| `net/users/stream` | Delivers records once and in order. While under 4 KiB are unacknowledged, all in short records, each packet is sent again after 15 ms. For half a second after a move or a timeout, that holds for long records too. Bulk data is paced by a model of the path's rate and round trip, and light loss does not slow it. |
| `net/users/session` | Carries many connections on one stream, each with its own flow control. It also deals with epochs, reboots and dead clients. |
| `net/users/access` | Makes a channel, by a Noise NK handshake with the key that `ListGateways` gives, and then the token. |
| `host/gateway` | Relays packets, both as a gateway and as a host. It holds what crosses the WAN to [the uplink's schedule](../docs/moves.md#users-traffic), and tells each end its rate. |
| `api/gateway/client` | Adds sockets, timers and `net.Conn`. |

## What a connection survives, event by event

| Event | What happens |
|---|---|
| A move | Input that arrives during the freeze is not acknowledged, and waits at both the old and the new host. The desktop sends a packet as soon as it resumes, which tells the gateway where it now is. A client whose gateway is the old host, and 10 ms away or more, is told of the new one beforehand and opens a channel there too, so no packet has to go by way of the old site. |
| An abandoned attempt | The source resumes, and takes the input that waited. |
| The client changes site | It opens a channel to a gateway there, and then drops the old one. |
| The client's address changes | The gateway answers that it has no such channel, and the client opens another. |
| A gateway crashes or hangs | The client turns to another node of the site: at once if the port is closed, and otherwise once three pings have gone unanswered, which takes 400 ms and two round trips. It stays if the gateway answers before the other has let it in. |
| The gateway's whole site dies | The client turns to the desktop's own site, once each node of the first has failed or had 150 ms. It also enters there if the nearest site cannot let it in at the start. |
| The host's daemon restarts | The desktop keeps its end, and the new daemon takes over its socket. |
| A gateway cannot reach the desktop | After a second of that the client turns to another node of the site. While none can, it waits twice as long at each, up to 16 s. |
| A previous host still sends packets | The gateway and the client each drop packets of an epoch lower than one that they have heard. |

No byte is lost, repeated or reordered in any of these. When it hears nothing, the client retries after a quarter of the time for which it has been waiting, and at least every 400 ms,
so a connection may go on up to a second after its path has healed.

## Using it from Go

`Open` in `internal/user/follow` does all that `connect` does. `internal/user/gateway` gives only the connections, and stays at one site until `Use` names another.

```go
c, err := client.Open(ctx, client.Config{Desktop: "alice", API: api, Token: token})
conn, err := c.Dial(ctx, "kv") // a net.Conn, or ErrNoService or ErrFull
```

A connection fails with `ErrRebooted`, `ErrRevoked`, or after five minutes of silence `ErrForgotten`. `Close` still delivers what was written, also to a console or a screen that takes it slowly, and `CloseWrite` ends only the service's input.

## What `connect` does at each event

These passages were taken from the manual for release 6.

| When | Open connections | `connect` |
|---|---|---|
| The desktop moves, or the gateway changes | go on | says so |
| A virtual machine leaves a connection to a port unanswered for 10 s | wait | says so. One that was asleep has been [woken](../docs/qemu.md#stopping-and-starting) by then |
| The desktop is silent for 3 s | wait | says why: stopped, recovering, hung, out of reach, or at a site that keeps its users out. That stays its last line. If the cluster does not answer either, it says so 2 s later |
| An operator connects to the desktop | go on | names them |
| The desktop has rebooted, or has resumed from its last pause since a site was declared lost | are reset | says so, and serves new ones |
| The token has a week, a day, an hour or five minutes left | go on | says when it ends |
| The token has expired or been revoked, or the desktop was deleted or given to another user | are reset | says so, and exits with code 3 |
| `connect` is interrupted or terminated | are reset, once what their clients have sent has arrived | waits up to 5 s for that. If some is left, it says so and exits with code 130. A guest's server has up to 10 s more to finish with a client that has already closed |

A unix socket can be reset only once its client has sent something, and not while its last write fills a quarter of its send buffer. Give such a client, or one that only reads, a TCP address. A socket that a killed `connect` has left is replaced.

## How soon a client turns to another gateway

These passages were taken from the manual for release 6.

When a token ends, its input that is still waiting in the desktop is dropped, even if its client has left and the desktop has moved since. Only what has been handed to QEMU still arrives: at most 512 bytes for a console, or a few dozen keys if QEMU is slow.

## The client as a Go package

These passages were taken from the manual for release 6.

### In a Go program

`Open` in `internal/user/follow` does all that `connect` does.

```go
c, err := client.Open(ctx, client.Config{Desktop: "alice", API: api, Token: token})
conn, err := c.Dial(ctx, "kv") // a net.Conn, or ErrNoService or ErrFull
```

A connection fails with `ErrRebooted`, `ErrRevoked`, or after five minutes of silence `ErrForgotten`. `Close` still delivers what was written, also to a console or a screen that takes it slowly, and `CloseWrite` ends only the service's input.
