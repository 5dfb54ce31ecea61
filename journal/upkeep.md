# Drains, pauses and forecasts

## Who drives a drain

A drain has to outlive its command and any node, so the order is in the ledger, and the leader derives each next step from the present state.
`Evacuate` carries only a name, and works the step out again as it is applied, so a deposed leader's proposals are harmless.
The last step of a removal is the exception: a lock-out needs an operator's token, which no node has, so the command makes that call.

Reading the placement rules showed that an ordinary move inside a full site is refused, because it would eat the room kept for a failover. A drain would then be
impossible at just the sites that can survive losing the node. So a desktop that leaves a drained node may use that room, and goes first to its heir.
A property test fills sites of 3 to 6 uneven nodes until they refuse, and empties any one node while more desktops are being created.

A refused drain move would push a desktop's 12 remembered requests out in minutes, and with them what copying ahead has learned. All of a drain's tries therefore share one place.

The simulation ran 1,500 seeds of a storm with a drain or removal at every site, a site's drain and a pause, and broke no promise. The one failure in that run was a
script's: it asked who led in the middle of a handover.

## Where a pause bites

Ending transfers at once could break a cutover in its freeze. Instead both ledgers refuse to open an attempt, and the data plane stops only for desktops with none open.
The receiver's refusal has a flag of its own, since a plain one counts towards the ten minutes after which a move fails.

## The forecast

A dry run could have used an ordinary session, but that takes over the desktop's one intake and writes `Keep` to the destination's ledger. It has a frame of its own,
which works on copies of the trees and rehearses the placement. Runaways are judged by the code that judges a real move.

Each row is one forecast followed by the real move, on shaped links without loss, on a shared machine with a load of 25 to 50 on 32 cores. Office is the stand-in's default
workload, with an overlay of 8 MiB. Busy rewrites 2 MiB/s of random pages, mostly within 8 MiB. Uniform rewrites all of 32 MiB. Each cell is forecast / real.

| Desktop | Mbit/s, round trip | Move | MB | Seconds | Freeze, ms |
|---|---|---|---|---|---|
| Office, 128 MiB | 50, 20 ms | first visit | 22.1 / 23.2 | 4.5 / 4.8 | 59 / 60 |
| | | return | 1.93 / 2.04 | 0.70 / 0.69 | 59 / 54 |
| | | inside the site | 23.7 / 24.0 | 0.50 / 0.73 | 26 / 23 |
| Busy, 128 MiB | 50, 20 ms | first visit | 24.4 / 27.2 | 4.5 / 5.0 | 59 / 54 |
| | | return | 6.7 / 7.6 | 1.5 / 1.5 | 60 / 55 |
| | | inside the site | 24.3 / 24.4 | 0.44 / 0.40 | 25 / 20 |
| Office, 128 MiB | 20, 40 ms | first visit | 23.3 / 24.6 | 11.2 / 12.1 | 91 / 99 |
| | | return | 3.6 / 2.9 | 1.9 / 1.6 | 92 / 92 |
| Office, 512 MiB | 100, 80 ms | first visit | 68.2 / 69.8 | 7.1 / 8.7 | 148 / 167 |
| | | return, copied ahead | 2.2 / 2.3 | 1.9 / 0.86 | 147 / 165 |
| Uniform, 2.8 MiB/s | 50, 20 ms | first visit | 35.7 / 44.9 | 6.7 / 8.7 | 61 / 59 |
| Uniform, 4.5 MiB/s | 50, 20 ms | first visit | 70 / 85.6 | 12.4 / 16.0 | 64 / 120 |
| Uniform, 5.8 MiB/s | 50, 20 ms | first visit | refused / refused after 50 s and 286 MB | | |
| Runaway, 12 MiB/s | 50, 20 ms | first visit | refused / refused after 5 s and 28 MB | | |

The first version forecast the least freeze that the path allows, and was 7 to 24 ms short in all six moves of the first two desktops. A move pauses in a lull, which may add 15 ms,
so the forecast now adds that. The first two desktops' rows are a second run after that change, and the others were run only then. It also judged runaways
against the uplink's whole rate, 6.0 MiB/s where the move used 5.6.

What is still wrong, with the likely causes, which were not tested:

- Desktops that rewrite memory uniformly cost about a quarter more than forecast. The model has half of the first round's changes come before their pages are sent.
- The return of the large desktop took half the time. The forecast always counts loading the memory, and that standby was of the size that is loaded ahead.
- Splices and the highest compression levels are left out, so a real desktop's first visit should cost less than forecast. Only the stand-in was measured.

## Restarts

The restart test replaces the binary under nine daemons by a rename, as a package manager does, and ends each with SIGTERM while six desktops write and two of them commute.
It passed at its first run, with 49 moves on the way. The two binaries were the test's own and a fresh `go build` of the same source, since there is no earlier release.
It also passed from a build of the commit that added drains, which lacks the event history and image collection, with 50 moves on the way.

## New commands during an upgrade

A daemon stopped at a ledger command that it did not know, so using a new feature after upgrading one node of three would have stopped the other two.
Skipping the command would leave the nodes with different ledgers, which is worse. A check by the proposer of the versions that it has heard is not enough either: a node that is off is not heard, and one can go back to the old release between the check and the commit.

So the version is part of the ledger's state. Each daemon gives its own as it joins, the ledger rises to the least of them, and an entry names the version that each novel command needs.
An old daemon refuses such a command by that number alone, just as the new ones do. That also covers a new field in an old command, which a table of kinds would miss and an old daemon would silently ignore.
The version rises by itself, as etcd's cluster version does. The price is that no node can go back once the last has been upgraded. There is only one version so far, so the tests give daemons a second.

## How far dry runs err

These passages were taken from the manual for release 6.

| Stand-in desktop, on shaped links of 20 to 100 Mbit/s | Error in bytes | In time | In freeze |
|---|---|---|---|
| First visit | −10% to −2% | −19% to −7% | within 20 ms |
| Return to a standby | −11% to +23% | within 1.1 s | within 18 ms |
| Rewrites all its memory at 50% to 80% of the link's rate | −21% to −18% | −23% | within 56 ms |

`go test -tags external ./internal/lab/e2e -run ForecastsMatch -v` compares forecasts with real moves, and needs root. The figures above are from a shared machine of 32 cores.

## Drains, dry runs and versions, in full

These passages were taken from the manual for release 6.

A drained node gets a new replica, or a desktop that fails over, only if no other node can take it.

A move to a site that is paused or does not answer takes none of its host's four places.

| A drain waits because | What to do |
|---|---|
| The desktop is pinned | `desktop unpin`, or `move` it yourself. |
| Its move was refused, failed or was cancelled | The reason follows. Each destination is tried in turn, and all again after 30 s or when the command is run again. A desktop that cannot converge must become quieter, or be stopped. |
| Its move waits | The destination is paused or does not answer. The next site is tried after 15 s, or at once after `move cancel`. If there is no other, the drain waits for this one. |
| Moves are paused | `moves resume`. |
| No other node has the disk for a standby | Add a node or free some space. A removal never gives a standby up, since it may be a desktop's last copy. |
| Fewer than two nodes of another site have the layers of its desktops or images | Wait while they are copied. If that lasts, look at their free disk and their logs. |
| A site does not answer, and may need layers of which this one has the last copies | Bring that site back, or `site declare-lost` it. |
| Layers are on fewer than two of the nodes that stay | Wait while they are copied. If only a node that is down has one, start that node. To do without, `image rm` the image or `site declare-lost` the node. |
| A node that is being removed has a disk [set aside](../docs/data-folders.md#copies-that-are-set-aside) | Save it if you want it, and remove its folder. If the node is dead, declare it lost. |
| Its copies of desktops' memory are being passed to other nodes | Wait. If the node stops first, those [standbys](../docs/moves.md#when-a-node-is-lost-or-drained) may have to cross the uplink again. |

If a user asks for another site, their move replaces the drain's. A drain's moves have IDs that begin with `drain-`.

`node remove NODE --yes` drains the node, and also hands its replicas, its standbys and its vote to other nodes. A replica is deleted only once its replacement has caught up.
Standbys are copied over the LAN, with their memory and their checkpoints, and two nodes that stay must have each layer that the site needs. The node is then [locked out](../docs/security.md#removing-a-node) for good, and its daemon exits.

- A cutover that has begun is completed or abandoned as usual, and no other begins.

It watches the desktop for two to six seconds, sends only hashes, and changes nothing.

The time includes the wait for the transfers that are ahead of it now. It assumes that the desktop goes on as it did while it was watched, and that the link runs at `uplink_mbit`.
Later moves, other traffic and packet loss make a move slower. [Expect an error](#how-far-dry-runs-err) of about a quarter.

A new site begins in the newest version that all of its founders speak. No node of the old release can join once its signer's site is upgraded.
