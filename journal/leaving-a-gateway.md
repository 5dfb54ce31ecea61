# When a client leaves its gateway, and why users waited

[The audit](promises-again.md) had left four things unexplained: replies that came 510 to 566 ms later than usual with no fault on the path, a wait of 3.3 s as a node
was wiped, one of 2.9 s at a dead gateway, and 733 changes of gateway in a whole rush that had no fault. The records of the first three were gone, so their causes below come from
reading the code, and from a simulation. They fit the numbers, but no trace ties one of them to one of those waits.

## The 733 changes

The lab's log has each change, and where the desktop ran.

| Change | Count |
|---|---|
| A user connects | 64 |
| A user travels to another site | 252 |
| The client goes over to the desktop's own node, as designed | 322 |
| The client gives up a sound gateway | 95 |

Most of the 95 left the desktop's own node, and went back half a second later, which accounts for as many of the 322.
A gateway counted as dead once four packets had gone unanswered and the first was 400 ms old. But an idle user's first two were bare acknowledgements, which nothing answers.
The next key and its early repeat made four, so a reply that took over 15 ms condemned the gateway. The busier the machine, the more logins that made.

The gateway counted in the same way, and so searched the directory for the desktop at every key of an idle user.

## Seconds at a dead gateway

There were five ways to wait for seconds, and I removed them all.

| The old rule | Its worst case |
|---|---|
| Each gateway in a row that falls silent doubles the wait for the next | 3.2 s. It had been added to damp the false verdicts above, and they fed it |
| The wait includes twice the handshake's time | A handshake that met a fault takes up to 2 s, and that channel then waits 4 s more for as long as it lives |
| The four packets come from the stream's probes | One answer that had waited out a stop of 900 ms slowed those to one a second |
| One attempt at a time replaces a channel | An attempt to reach a host that has just died takes 2 s, and a failure of the present gateway waited behind it |
| A login finds the desktop, and then the gateway searches for it again | A second trip over the WAN, with 150 ms for each dead node that it asks |

A client that failed once to reach its host also never tried again, though the audit assumed that it had. So a fault at its true gateway could be reported as off the path.

| Option | Verdict |
|---|---|
| Only stop counting acknowledgements | It ends the 95, and leaves the first four rows |
| Keep the doubling for overload | It cannot tell a slow site from three dead gateways, and the promise is for the second |
| Ping on the channel's own timers, and abandon a replacement when the old gateway answers | Built. When all are slow the old one answers first, since it was asked 400 ms earlier, so overload costs a handshake and no login |

The ping is a login with nothing in it, which the last release's gateways answer too. `connect` now names each gateway, and why it left the one before. The audit reads that.

## Half a second with no fault

My first guess was bulk traffic ahead of users' bytes, or a low rate from the uplink's schedule. But users are granted an equal part of at least a quarter of the link, and the audit's ask for little.

A simulation of two ends reproduced the waits. Its requests and replies have 1,500 bytes, as the audit's do, over 80 ms with 2% loss. Each row has 2,000 pauses of 300 ms, and the limit is 580 ms.

| | Abandoned attempt: p99, longest | Move: p99, longest |
|---|---|---|
| Before | 1,056 and 1,667 ms | 535 and 649 ms |
| The timeout is at most 100 ms above the shortest round trip, and long records are repeated early after a timeout or on a new path | 601 and 605 ms | |
| Also when the other end is seen to have timed out (kept) | 356 and 393 ms | 356 and 421 ms |

An answer that had waited out a pause counted as a round trip, and raised the timeout by about the pause's length. And a record of over 520 bytes was never repeated early, because
[screens must not be sent twice](users-on-the-uplink.md). So a freeze and one lost packet added up. Now a stream repeats long records too, but only for half a second after the user has had to wait, only up to 4 KiB,
and not while the uplink holds it to under 270 kB/s. The second row shows that the desktop's end must learn of the wait as well: it has no timeout of its own while it is paused.

At first any limit from the uplink switched that off. A run of the audit then had a wait of 442 ms, just after a move and during another desktop's cutover on the same link.
That is when packets are likeliest to be lost, and also when users are limited, though to far more than they use. With a limit of 400 KiB/s the simulation gave the first row's figures again, and now gives the last's.

In eleven runs of the lab that were made for other purposes just after the change, with 946 journeys of users, a client never changed gateway but for a journey or to reach its desktop's node. None of those runs was the whole rush.

Probes of a silent end now slow down to one in 400 ms, and no longer to one a second. At one a second, a single lost probe broke the promise to go on within a second.
