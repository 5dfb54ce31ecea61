# Keeping a site level

## The problem

After a failover or a drain, a site's nodes stayed at 0, 78 and 72 desktops. Commuters do not level it, since each returns to the node that keeps its standby.
Until something moves, the next failure reboots half of the site where it would have rebooted a third, and the heirs that the ledger has chosen may lack the room.

## Options

| Option | Verdict |
|---|---|
| Send each desktop back to the node that it came from | Needs a record of that, and does nothing for a new node |
| Plan all the moves at once | The plan is stale after the first arrival, and must be stored or made again by each leader |
| **One step at a time: from the fullest node to one that is less full even with the desktop** | Chosen. Each step lowers the fuller of two nodes, so it ends, and it cannot swing |

The step is worked out as its command is applied, as a drain's is, and its move counts as a drain's everywhere else. So users' requests overtake it, and no report counts it as a trip.
With 30 desktops at 15, 0 and 15 it takes ten moves, which is the fewest.

One threshold for both starting and stopping would leave a site at the edge, and move a desktop after every few arrivals. So it starts at a fifth and two desktops, and goes on until no step is left.

"Outside the rush" is not a time of day, since sites have shifts. It is three minutes with no requested move across the uplink. At a busy site's 260 moves an hour, such a gap has a chance of about two in a million.

## What went wrong

The property test's first failure was a full site: eight desktops on three nodes of four, after a drain. Every move back was refused, because a move must leave room for a failover, and that room was what the drain had used.
A rebalancing may now use it too, and heirs are chosen again at its end. A thousand random sites then all end with room for a failover. Their desktops are all of one size.

The first version also ended at once if it was ordered just after a node's return, since every disk was still catching up there. It now waits for those copies.

## Left out

Standbys' keepers are not spread. A site whose commuters were away during the fault becomes lopsided again as they return, and rebalances after that rush.
