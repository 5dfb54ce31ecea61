# Going round a cut path

**The problem.** One node without its WAN, or two that had lost each other, [closed a site to moves](bugs/leader-off-wan-stops-moves.md). Each role needed a direct path to some other:
a sender to the far scheduler, a keeper to its peers, RELEASE to three replicas, a follower to its leader, and a call to the desktop's host. A follower that is cut from its leader alone even loses its lease, and then its desktops' memory.

| Option | What it mends | Against |
|---|---|---|
| The receiver passes grants back from its scheduler | The leader off the WAN | One role of five |
| A cut is an ailment, so that the lead, keepers and replicas go elsewhere | Most roles | A rule for each role. A host that is off the WAN needs a move inside its site first, a named node stays closed, and with three nodes a cut pair leaves desktops on two replicas. Nodes must also agree on which end of a cut to blame |
| The transport goes through a third node | Every role, with no change above it | The third node carries the traffic, under two layers of TLS |

Only the last was built. The first two were judged by reading the code, since neither could move a desktop off a host that has no WAN.
It needed little: datagrams could already be relayed, for RELEASE, and a knock was already answered, for `doctor`. Its number now names the third node, so that the answer comes back the same way.
Nodes of protocol version 3 answer direct knocks and so are never detoured to, and a site that is being upgraded is no worse off than before.

## Faults that spare UDP

A firewall may stop only TCP. Knocks are then answered, and a host that is cut so from its leader loses its desktops' memory.

| Rule | Result |
|---|---|
| Callers' failed dials set the direct way's answers aside | 2 to 8 s. It [missed resets](bugs/rejected-tcp-reboots-desktops.md), [was late for open connections](bugs/tcp-only-cut-stalls.md) and [took cancellations for a firewall](bugs/cancelled-dials-cause-detour.md) |
| And a third node that fails too is passed over for 15 s | 4 of 10 first visits arrived within a minute |
| A connection with every knock | Not built: four a second for each pair in a site, and several times the bytes below between sites |
| A way must take a probe's connection to be chosen. The chosen way must when a caller asks | Kept: 0.75 s inside a site, and no connection while no caller is in trouble |

A probe connects only after its way has answered a knock, and the way's 350 ms of patience begin at that answer. So a daemon that restarts is never a reason for a detour.
It connects to the API only if a caller has missed that port. Were both always needed, an API that no node reaches would rule out every detour round a real cut.
The simulation has no cut that tells TCP from UDP. The finder's own tests do, on a virtual clock.

## What knocks cost

Bytes a second on an uplink for each of eight idle standbys, by `TestUnchangedStandbysCostTheirLinkLittle` and `TestWaitingStandbysCostTheirLinkLittle`. Their limit is 100.

| Rule between sites | Unchanged | Waiting |
|---|---|---|
| No knocks | 36, 36 | 56, 60 |
| One a second while anything is sent | 82 | 158 |
| None while the peer's datagrams are heard | 62, 76, 79 | 77, 89, 109 |
| And one in 30 s for single datagrams, such as the roster's gossip | 46, 48 | 60, 64 |

I had guessed that a knock a second was too small to matter. Hearing a peer shows only the way in. But if the way out is cut, that peer hears nothing, and its knocks through a third node tell this one to look too.
Inside a site every way in use is tried four times a second, since a detour must be there before the leader takes a node for down at 1.2 s.

## Through a third site

Two sites that had lost each other left a user without their desktop until the path healed, although both reached every other site. Third sites had been left out because a relay there spends an uplink that no scheduler has granted.

| Option | Verdict |
|---|---|
| The client tries a gateway at a third site, and the desktop makes two moves | Two freezes and a first visit, and nothing else between the two sites is mended |
| The third node meters what it relays, as it does guests' traffic | That ranks with users, so a stranger's copying ahead would go before the site's own moves |
| **The transport tries third sites last, and the flow also asks that site's scheduler, for both directions** | Chosen. `policy.Passage` is a second claim with the same need, so the scheduler has no new rule |

A third site is tried only after a second in which no nearer way has answered, one in each round of knocks. That adds a third to the knocks for a site that is dead. Pairs of nodes begin at different sites, which spreads a cut's load.
At 100 Mbit/s, on a machine at a load of 85, a connected user worked again 3.8 s after the cut, and their small desktop came in 2.2 s. That is one run.
The choice ignores how fast or busy the third site's link is, and the simulator of days still has a cut wait.

Leases between sites take the same way. That is safe, since a lease counts from its holder's request whatever path the answer takes, and the third node can only delay or drop it.

## What was left out

- **Two third nodes**, for a node off the WAN at each end. An answer would then take another way than its knock, and a way that works in one direction only could be chosen. I thought that asking for another keeper after 15 s covered it, and a tester showed a host that could not hear the far scheduler. So a grant also goes back through the receiver once its flow's demands have come that way for 500 ms.
- **A wrong MTU.** Such a path [is sent small packets](bugs/wrong-mtu-reboots.md).

## How soon a detour is found and left

These passages were taken from the manual for release 6.

So a node that has lost its WAN, or two that have lost each other, go on leading, hosting and taking desktops. The detour is found within a second inside a site, and two between sites, and a transfer that was under way resumes after 6 s.
The direct path is used again once it has answered for 2 s. After 3 s, `status` has an alarm. A node with no traffic tries its WAN once it has heard nothing from other sites for 8 s, or had no answer for 30 s.

A fault that drops or refuses only TCP takes up to a second longer, from when a pair of nodes first needs a connection. Two nodes of different sites that have both lost their WAN do not reach each other, so a move between them goes to another node after 15 s, unless it names its node.
