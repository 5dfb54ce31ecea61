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

A tester's firewall dropped only TCP. Knocks were answered, and a host that was cut so from its leader lost its desktops' memory. So a dial that gets no answer, while a knock does, now sets the direct way's answers aside until a dial succeeds.
That takes about 2 s, in which a lease may lapse. Between sites it is not enough, since knocks may choose a third node that the same firewall stops. Passing such a node over for 15 s was tried: 4 of 10 first visits then arrived within a minute, and the rest could not fetch their layer. That was not kept, and [a later fix](bugs/tcp-firewall-stops-moves.md) has the cause. The simulation does not have this part.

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

## What was left out

- **Two third nodes**, for a node off the WAN at each end. An answer would then take another way than its knock, and a way that works in one direction only could be chosen. I thought that asking for another keeper after 15 s covered it, and a tester showed a host that could not hear the far scheduler. So a grant also goes back through the receiver once its flow's demands have come that way for 500 ms.
- **Faults that spare small UDP packets**, such as a wrong MTU. Rule X6 covers those between replicas, and a move goes onto a pair.

## How long a detour takes to find

A detour is found within 1 s inside a site, 2 s between sites, and about 3 s through a third site. A transfer that was under way resumes after 6 s, and a fault that drops only TCP takes up to about 8 s longer to notice.
The direct path is used again once it has answered for 2 s.

There is no detour for a node of bd0bd81, a fault that drops only large packets, or two nodes of different sites that have both lost their WAN. A move between those two goes to another node after 15 s, unless it names its node.
