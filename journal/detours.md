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

## What was left out

- **Two third nodes**, for a node off the WAN at each end. An answer would then take another way than its knock, and a way that works in one direction only could be chosen. I thought that asking for another keeper after 15 s covered it, and a tester showed a host that could not hear the far scheduler. So a grant also goes back through the receiver once its flow's demands have come that way for 500 ms.
- **Third sites.** A relay there would spend an uplink that no scheduler has granted.
- **Faults that spare small UDP packets**, such as a wrong MTU. Rule X6 covers those between replicas, and a move goes onto a pair.
