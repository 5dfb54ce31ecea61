# A guest's own flows through a move

## The problem

Every move, and every restart of a daemon, [reset what a guest had opened outwards](bugs/move-resets-outward-connections.md). A download was cut at 12 MB, and a UDP stream stayed silent.
A server takes a flow's packets only from the address that opened it, so that node must go on sending them. That leaves three choices. Only the chosen design was built: the others were weighed on paper.

## Who keeps the socket

| Option | Verdict |
|---|---|
| The new node, with `TCP_REPAIR` | Answers are still routed to the old one. |
| One fixed exit for each desktop | All its traffic takes the detour, and a site that is cut off from the exit loses its own servers. |
| The old supervisor, which stays after QEMU | A supervisor's end is how its daemon knows that a guest has gone and frees its memory. Every user of that would need a third state. It does nothing for a daemon's restart either. |
| Move the router's TCP state with the guest, and relay bytes | gVisor cannot hand one endpoint to another stack, and its buffers would join the last delta. |
| One keeper of sockets for each node | It never falls idle, so it is never upgraded. One guest's packet could crash it for all. |
| **One holder for each guest and node** | Chosen. It has the router's stack and the sockets, starts with the first flow, and ends with the last once the guest has left. It costs a process. |

The daemon still checks and opens each socket, and hands it over. A new daemon checks the open flows against its own `guest_allow`.
The holder sends nothing past the guest's lease, which each frame renews, and asks the daemon for the uplink's time after at most 128 KiB.

## What carries the packets

| Option | Verdict |
|---|---|
| Bare datagrams, with loss left to the guest's TCP | A TCP that takes loss for congestion gets about 1.5 Mbit/s at 80 ms and 1%. A timeout of 280 ms that doubles once also passes the 580 ms that a gap may last. |
| A `wan` stream | The holder is known only when the guest runs, and a dial then takes two more round trips. What is in it dies with either daemon. |
| A port of the holder's own | It would not even pause for a daemon's restart. But it needs keys outside the daemon and new holes in firewalls, and bypasses the checks of the lease. |
| The holder as a client of the desktop, like `connect` | It needs a token, takes one of eight places, counts as a user, and puts an upload's window in the last delta. |
| **The users' `stream`, from supervisor to holder, in daemons' datagrams** | Chosen. It needs no handshake, repairs loss below TCP, and leaves the daemons nothing that they may not lose. |

Only the offsets that the supervisor has read, and the table of flows, lie in the guest's memory. At a new epoch the holder sends again all that is unacknowledged, so nothing for the guest is lost or repeated.
The other direction starts afresh. The guest's TCP repairs that, and a datagram that was in the tunnel at the pause may be lost.

UDP has a stream of its own, or a call would wait a round trip at each of a download's losses. It still waits for its own, where a real network would drop the packet.
The holder's MTU is one record, 1,038 bytes. `wan` would send a whole packet of 1,500 as two shards with nine of parity.

Local flows take the same path. There is then one path to test, a return needs no switch, and the daemon checks the lease for every packet as before.

## Who may send, and who gives up

The host's daemon, not the supervisor, writes the epoch and half of the holder's name, which is a hash of the desktop. So a guest that knew another's table would still name only holders of its own.

Daemons do the pinging, since a supervisor that is paused or has no lease is silent. The host gives up after 20 pings, 10 s, and the holder's daemon after 60.
A dead node cannot be told from a daemon that is away, so 10 s is a compromise between "a reset within seconds" and a slow upgrade. A daemon that lacks the holder says so at once.

A supervisor of bd0bd81 carries the table of holders along unread, and resets the connections. So the table counts only if it was saved with the reserve's last clock reading.

## What went wrong

A holder notes to the supervisor each flow that its stack does not have. But the stack takes up a SYN in a goroutine, so a note could follow a flow's first packet.
The supervisor then forgot the flow, and its own router reset it. The design had assumed that the guest's next packet would enter it again, and only a SYN does.
It showed 3 times in 10 runs of the holder's tests under `-race` at a load of 65, after 10 clean runs. Now any packet from a holder enters its flow, and 60 runs were clean.

## Figures

These are of [the work that was set aside](set-aside-work.md), from which the fix was taken. The test that needs a Debian image stayed there.

`TestADebianGuestKeepsItsOwnFlowsThroughMoves` ran once on each side of the change, at the same time, without KVM, at low priority on a machine at a load of 29 to 69.
It makes 20 moves among three sites at 80 ms and 1% loss. The server sends 50 beats a second over ssh and over UDP, which the guest echoes, and 200 KiB/s over HTTPS. Its programs connect again if they must.

| | Before | After |
|---|---|---|
| ssh sessions, and the UDP stream's addresses | 22, 22 | 1, 1 |
| The download | Cut | Whole, with the right hash |
| Longest gap at a move: ssh, UDP, HTTPS | 1,710 ms, 3,106 ms (the guest's own timeout), cut | **662 ms**, 557 ms, 563 ms |
| Longest gap at a restart of the holder's daemon, and of the host's | Nothing held, and a reset | 185 ms, 249 ms |
| Reported freeze: least, median, mean, most | 338, 356, 361, 406 ms | 224, 374, 350, 470 ms |
| Mean last delta | 379 KiB | 448 KiB |

So the run failed its limit of 580 ms, in one of 60 gaps at moves. That was the first move, at a load above 60, and ssh's next longest gap was 452 ms. Its cause was not traced.

Nor does it settle the freeze, whose mean fell while its median and its worst rose. The reported freeze lasts until QEMU has all but stopped translating, and was often longer than any flow's gap.
A guess is that a guest with live flows has more code to translate, and more pages to dirty.

With the small guest, in one run at a load above 60, on a cluster that was upgraded from bd0bd81:

| | |
|---|---|
| 20 MiB echoed through a local flow, three times | 13.4, 12.3, 11.3 s under bd0bd81, and then 11.5, 9.5, 9.4 s through a holder |
| A silent connection is reset after its holder's node is killed | 10.5 s |
| The same after a move of bd0bd81's guest, a move to its node, and a move from it | 315, 68, 87 ms |

## The timers of a guest's connections

A TCP connection survives all that [a user's connection](../docs/dev/connections.md) does, since `connect` runs one end and the other is in the guest's memory.
It is reset when the desktop reboots. If the guest restarts itself, the reset comes within 15 s of its network being up again. Either side may close its own half. An upload that is cut off reaches the guest as a reset: at once if its token ends, and after five minutes if `connect` is killed or out of touch.

If the holder lives, the far end gets a reset within about 30 s, as it does when the desktop stops.
A UDP flow that loses its holder gets an ICMP error, and goes on from the host's address. One that is silent for a minute is forgotten. A move drops a DNS query, or a connection that is still being opened, and the guest sends it again.

- A guest has at most 512 outward connections and UDP flows at each node, as many DNS queries beside them, and 2,048 in all. A connection that it has closed while the far end stays silent counts for about two minutes more. What it wrote before closing waits five minutes to be taken.

## A second trial

The same test ran again on eight cores that others shared. In the last two runs bd0bd81 ran beside it, on the same cores. Each kept its one ssh session and UDP address, and its download had the right hash. Times are in ms.

| The machine's load | Longest gap at a move (580) | At a restart of the holder's daemon, and of the host's | Freeze: median, most | The same for bd0bd81 |
|---|---|---|---|---|
| 53 to 106 | **736** | 305, **611** | 426, **573** | |
| 27 | 503 | 191, **737** | 395, 448 | 346, 406 |
| 12 to 21 | 521 | 173, 448 | 407, **547** | 344, 401 |

So one run of three passed. A fourth ran out of time after ten moves, with no gap over 484 ms.

- **The long gaps at moves** were the first run's two first visits, with [slow warm-ups](bugs/slow-warm-up-long-freeze.md). The freeze of 547 ms was not traced.
- **The gap of 737 ms** was an election. The host also led its site's ledger, which had a new leader about 560 ms after its daemon stopped, and the new daemon joined 100 ms later. The 611 ms was not traced. A leader that handed over as it stopped should save most of that. It was not tried.
- **The reported freeze is 50 to 60 ms longer than before,** against a goal of no longer. The guess above still stands, untested: the guest of bd0bd81 has just lost its flows, and so has less code to translate before it counts as warm.

A silent connection was reset 10.2 s after its holder's node was killed. Two ways to shorten that were weighed, and neither was built.

| Option | Why not |
|---|---|
| Give up after 3 to 5 s | A slow restart or a brief outage of the WAN would then end sessions that now survive, to save a few seconds on ones that are lost anyway |
| Give up early unless the machine refuses a knock, as one without a daemon does | A firewall that drops that refusal would turn each upgrade into a death |

`desktop show` listed both flows of a guest that had moved, and a drain counted and waited for them. [Some views of a drain hid them](bugs/drain-hides-its-flows.md).
The limits on flows and bytes had no tests. host/outbound/limits_test.go and lan/held_test.go now hold the code to the manual's numbers, and found no fault.

## When a flow is reset, and how DNS fails over

These passages were taken from the manual for release 6.

`connect` runs its own end of each TCP connection, and the guest's end is in the guest's memory. The packets between them travel in an ordinary
[connection](../docs/dev/connections.md), which loses none. So a TCP connection survives all that such a connection does.
It ends with a reset when the desktop reboots, and within 15 s of the network of a guest that has restarted itself coming back. Either side may close its own half and go on receiving. An upload that is cut off reaches the guest as a reset: at once if its token ends, and after five minutes if `connect` is killed or stays out of touch. [performance.md](earlier-figures.md#a-guests-own-services) has what a move adds to a request's time.

Over UDP and TCP alike, the next server is asked when one refuses or fails, or has been silent for a second. A silent one is then asked last for 30 s.

A move, a lapsed lease or a daemon's quick restart only delays a connection. Either end's reset waits up to 10 s for the data before it. Others come when:

- the holder's node dies, its daemon is stopped or out of reach for 10 s, or `guest_allow` forbids it at either site
- the guest stops before it has ended its data. A finished upload is still delivered
- the desktop moves or has its daemon restarted while its process is one that 044f7a6 started

A UDP flow that loses its holder goes on from the host's address. It is forgotten after a minute of silence, and a DNS query after 5 s or soon after its answer.
