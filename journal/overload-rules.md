# The rules for an overloaded node

The manual says [what an operator sees](../docs/overload.md) of a node that has too much to do. This entry has every limit as it stood when that page was shortened.
[crowd](crowd.md), [pacing](pacing.md) and [busy-cores](busy-cores.md) say what showed the need for each.

## The order of work

The control plane is the part of the daemon that decides who owns what. It handles one message at a time, in this order:

1. Messages that keep the lease: the ledger's log, and the heartbeats by which the leader judges nodes. These have a connection of their own.
2. Desktops' disk requests, cutovers, failovers and replication.
3. Clients' calls, users' logins, and searches for desktops.

Each priority has its own queue, so no message holds up the users' packets that arrive on the same port. A queue holds 4,096 messages, and senders repeat any that it drops.
Parallel work leaves one of the daemon's cores free, and uses only one core while the machine has more runnable threads than cores.

The threads that scan, encode and apply a move's [sprints and last delta](../docs/moves.md#the-pause) run at a nice value of -10, on at most half of the cores.
The package's service allows that with `LimitNICE=-10`. A daemon that is started in another way needs that limit, or `CAP_SYS_NICE`, or else its moves take longer on a busy machine.

## What gives way

The daemon watches three latencies. It compares each with its lowest value of the last 10 to 20 s, so a disk that is always slow does not count as busy.

| Latency | Too high when it has risen by |
|---|---|
| A desktop's write of up to 256 KiB, until it is acknowledged | 50 ms |
| A sync of a replica or of the ledger | 50 ms |
| The control plane's wait for a core | 15 ms, and for screens 20 ms |

Whenever one is too high, at most five times a second, the daemon halves the share of time that it allows the work below. A much higher latency cuts the share further.
The share doubles again for each second in which all three are normal, or for screens every four seconds. A node that is not busy limits nothing.

The table gives the lowest rates. If a latency reaches five times its limit, each can fall to a quarter of that.

| Work | Lowest rate |
|---|---|
| Encoding and applying copies, preloading standbys, and hashing a whole memory | Together they get a quarter of one core, with breaks of at most 3 s. The last rounds of a move, and its freeze, are never slowed. |
| Transfers for moves and copying ahead | One or two run at once, in place of six. Few others connect before their turn, and moves start up to a second apart. |
| Copying ahead, while the node sends moves or has taken one in within 5 s | New copies wait, for up to 30 s at a time. |
| Measuring the size of waiting moves | About 30 start each second, one at a time. |
| Copying standbys to their heirs | About 6 start each second, one at a time. Each first waits up to 2 minutes for the node to be less busy. |
| Repairing replicas, and compacting them | Four batches of each run at a time, with breaks of at most 1 s. If a desktop writes faster than its replica is compacted, its writes wait for that work. |
| Creates and boots | One create at a time, and one boot in 10 to 15 s. [crowd-of-creates](crowd-of-creates.md) has the rules. |
| Clients' calls | They start one at a time, a few milliseconds apart. `status` and the other calls that need no quorum do not wait. |
| What desktops send to their users | The node allows 256 KiB/s for each core, shared equally among the desktops that are streaming. Screens skip frames, and typing is not held back. Only a lack of CPU has this effect. |

If the control plane keeps waiting for a core, the daemon also confines itself to a quarter of its cores, and at least two, until that has stopped for about 15 s.
While any latency has recently been too high, it collects garbage less often, which takes up to 128 MiB more memory.

Work that saves little also waits if one of the node's moves has ended in the last 10 s and over half of its cores are in use. That is bringing a heir's copy up to date
and copying ahead pages that have each changed so little that they would save the link next to nothing.

A daemon whose control plane is 80 ms late runs at a nice value of -10, and holds its bulk work, until it has been on time for 200 ms. It scans at most two desktops at once for copying ahead. [long-waits](long-waits.md) says why.

## Trouble makes no more work

An overloaded system can make its own load worse, through retries, elections and reports. These limits prevent that.

| When | The limit |
|---|---|
| Many desktops stall at once | A node sends its ledger 32 records of stalls at a time. Stalls of one desktop with one cause that pile up meanwhile are recorded as one, the longest. The history gives the time at which a stall was recorded. |
| The ledger is slow | A node does not propose a change while an equal one is pending. It retries after 250 ms, and then less often, down to once a second. |
| A node has been paused or had no CPU | It does not count that time as silence from the leader, so it starts no election. |
| A node has lost its lease | It refuses up to 50 calls a second at once. It holds further calls for a second, in case the lease returns. |
| Many moves are requested at once | After the first 32, a node accepts 50 requests or hints a second, and holds the others for up to 5 s. Each second it scans at most 100 desktops for waiting moves, and 100 for copying ahead. |
| Many calls go to one node at once | They wait up to 0.5 s to share the first one's connection. |
| Many waiting moves are being watched | A node updates 40 watches a second, so the place in the queue that one shows may be up to 10 s old. A cutover and an outcome are reported at once. |
| Many first visits are waiting | Every 2 s, one from each node skips the queue to ask what its destination already holds. A waiting move is measured again only after half of its expected wait. |
| Many desktops are being searched for | Beyond 64 searches, a node repeats each less often. A gateway's searches for a silent desktop slow down to about one a second. |
| Every gateway of a site is slow | A client begins a handshake with another, and gives that up as soon as its own gateway answers. So it logs in again only at one that is quicker. |

[moves.md](../docs/moves.md#the-schedule) says how many moves a node carries out at once, and [performance.md](../docs/performance.md) has the figures for a crowd of requests.

## The limits in protocol version 4

A node counts as busy when writes or syncs take 50 ms longer than they lately did, or the daemon waits 15 ms longer for a core. So a disk that is always slow does not count.

| On a busy node | What you see |
|---|---|
| Moves and copying ahead | One or two transfers run at once in place of six, on as little as a sixteenth of a core. The last rounds of a move, and its freeze, are never slowed. |
| Repairing and compacting replicas, and checking layers | They take longer. If a desktop writes faster than its replica is compacted, its writes wait. |
| Creates | They wait their turn before anything is recorded. A node begins up to ten a second, and while it is busy one at a time. One that is stuck holds up the others for 5 s, or for 30 s while the node stays busy. |
| Boots | A node starts about five a second. While its desktops write in bursts or its disk is slow, each waits for that to end, for 2 to 10 s at most. If the bursts were slow, it waits a random time of up to 5 s more. Desktops that reboot after a fault start eight at a time, and wait for nothing else. |
| Erasures | A node removes four replicas at a time. |
| Bursts of writes | Desktops with over 256 KiB in flight take turns, 16 MiB at a time. Other desktops' writes do not wait for a turn. |
| Commands | They take turns. `status` does not wait. |
| Users' screens | They skip frames if CPU is short. Typing is not held back. |
| The history | Stalls are recorded late. Once 64 of one desktop are waiting, further ones are joined to the last, which then includes the time between them. |

A daemon has at most 64 syncs, 32 reads and 16 writes of replicas under way, and one desktop's at most a quarter of those. Standbys' memory and layers have limits of their own, and the ledger waits behind none of them.

Any node accepts 50 move requests a second after the first 32, and holds the others for up to 5 s. While many moves wait, the place in the queue that `move watch` shows may be 10 s old.

A daemon that has waited over 80 ms for a core stops its background work and raises its priority to a nice value of -10, because its desktops' disks are waiting for it.
The threads that finish a move always run at that priority, and so does an arriving virtual machine until it has got going, for a second at most. The package's service allows it with `LimitNICE=-10`.

## The limits in protocol version 6

These passages were taken from the manual for release 6.

- **Moves and copying ahead:** One or two transfers run at once in place of six, on as little as a sixteenth of a core. A move's last rounds are never slowed, but its pause waits while either host's daemon averages over 25 ms for a core.

- **Boots:** A node starts about five a second. While its desktops write in bursts or its disk is slow, each waits for that to end, for 2 to 10 s at most, and a crowd waits for an endless writer only once. If the bursts were slow, it waits a random time of up to 5 s more. While desktops that have just booted write hard, the hosts that share their replicas' disks take turns, which adds two minutes at most to each boot in a node's queue. Writing hard means over 2 MiB, in bursts that take over 10 ms to store.

A daemon has at most 64 syncs, 32 reads and 16 writes of replicas under way, and one desktop's at most a quarter of those. Running desktops' writes and cutovers go ahead of reboots, repairs and standbys there, and have 16 more places. The others always get a quarter. Up to 256 desktops may each have one more read. Standbys' memory and layers have limits of their own, and the ledger waits behind none of them.

A daemon that has waited over 80 ms for a core stops its background work and takes a nice value of -10, because its desktops' disks wait for it.
The threads that finish a move always have that priority, as does an arriving virtual machine until it has got going, for a second at most.
