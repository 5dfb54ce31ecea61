# One slow disk

## The problem

A write waited for its host's sync and one peer's, and a cutover for all three disks at the destination. With the lab's new `slow-disk` fault, sick-disks.toml had 101 violations on seed 1:
waits of 5 s for a write, with two healthy replicas at hand. Two moves were refused after twenty pauses. A node that is dead did less harm.

## Any two replicas, or moving off the node

Moving desktops off a slow node needs no change of rules, but it cannot meet the goal. The first write is already 5 s late before anything is known, a node's 100 desktops take minutes to move,
and each pause must drain its writes to that same disk. So any two replicas acknowledge. That does not help reads, and the host falls behind without limit, so a disk that stays slow is drained too. Neither was enough alone.

## What the host must still hold

Quorums were the easy part: any two of three meet any other two, so a failover finds the write. The hard part is the host's daemon. It may restart without a failover, and the next one makes the peers match its own disk. That would erase a write that only they had.

| Option | Against |
|---|---|
| Wait for the host's `write`, and not its sync | The page cache does outlive a daemon. But a `write` blocks behind the journal on a slow disk, a new segment needs three syncs, and after a failed sync the kernel may drop the page |
| The next daemon fetches from its peers | A second way to recover, in the other direction, which needs both peers. A daemon's restart would come to depend on them |
| A daemon that restarts while behind gives its desktops up | A reboot, during the upgrade or restart that an operator tries first on a sick node |
| Keep the write in a file in `run_dir` | Chosen. That folder dies with the machine, as the desktop's memory does, so it lasts exactly as long as it is needed. No message changed |

Only a write that has waited 20 ms is spilled, so a healthy node does no more work than before. Spills wait for protocol version 2, since a node may go back to a release that would ignore them.

Readers see such writes through the store, where they are staged. At first each read method looked them up for itself. A method that was added the same day, for trims, did not, and a test on real nodes found a block that a trim had missed.
Now there is one tree that all readers use.

## The cutover

A disk can turn slow between READY and OPEN, when the source can no longer take the desktop back. The host's own OPEN then made the freeze as long as the sync. Ownership now passes on any two OPENs.
The model found what I had missed: a host that runs on its peers' OPEN could still answer NO from its disk. With two disks lost, two copies then ran, which the old rules never allowed. A host that has resumed now reports OPEN.
I also expected that a peer must not log OPEN unless it had sealed. Removing that rule gave no counterexample, since READY already means two copies, so the model does without it.

READY waited for both peers. It now gives the second 110 ms, or none if that is known to be ailing. I began with 30 ms. One seed in 12,000 then left out a healthy peer that had two 50 ms syncs in a row,
slowed the host's disk, and froze the desktop for 2 s. Leaving ailing nodes out of the attempt instead would have cost an attempt for each desktop until the node was noticed.
The searches grew from 9.3 to 16.5 million states at most.

The ledger needed nothing. Its leader's own acknowledgement already waits for its disk apart from the rest, so two followers commit without it.

## Noticing

The leader could judge every node from its heartbeats. But when the leader's own port is bad, all others look bad to it. Each node pings up to three partners and takes its best path, which only its own port can spoil.
Comparing with partners is also what tells a sick node from a busy site, with no threshold to tune for the hardware.

The disk is probed, and not judged by the syncs that it happens to do: those differ in size from node to node, and an idle node has none. A disk that allows ten operations a second answers one probe quickly, so a suspect gets four in a row.

What went wrong on the way:

- Loss as a share of pings would call every healed partition a lossy port, so it is counted in separate runs. My first version also read fewer than three runs as none, and a node then stood out by chance when all lost packets.
- The median round trip called two busy 2-core machines' ports slow while twenty desktops arrived. It is now the lower quartile.
- A leader with a lossy port kept handing over to a node that had just died. Raft drops proposals during a handover, so the death was never recorded. A run of 12,000 seeds found it. Drains had the same fault.
- I first had the ledger choose a new keeper for each pending move when a node began to ail. But a copy ahead that turns into a move is not marked as one there, and one such move took 14 s and six pauses. Now the receiver ends any session once another node would be chosen.
- A keeper that is three times slower than its peers can fail every attempt and never stand out. After a failed attempt, twice is enough.
- A standby's memory is a cache, but its syncs held up the sender and the receiver alike. They are skipped while the disk is slow.
- The lab let a held sync run its 5 s after the fault had ended. The next fault then made two slow disks, and one freeze lasted 2 s. That is what two slow disks do cost, and `docs/guarantees.md` says so.

## The fault in the lab

A hook in the daemon would have missed any sync that went round it, and two did: making a folder, and publishing a layer. A seccomp filter holds the system calls themselves, needs no root, and leaves the product alone.

## Results

sick-disks.toml, each seed on its own 8-core machine.

| Build | Violations | Move p99, seeds 1, 2, 3 |
|---|---|---|
| With only the lab's fault (7709e90), seed 1 | 101 | Two moves were refused |
| Any two replicas, and ailments | 0 | 13.5, 3.5, 3.3 s |
| The same, with the new sender | 0 | 2.9, 3.4, 3.3 s |
| Any session leaves an ailing keeper, and the fault ends when it should (b37e7d2) | 0 | 0.84, 0.71, 0.85 s |
| A later build, with the rule for failed attempts (f59ac9f) | 0 | 1.52, 0.69, 1.72 s |

faults.toml met its goals on the three seeds at both of those commits. In an earlier build, seed 3 had one wait of 0.67 s, at a site whose three nodes were repairing a layer. Each flushed the whole file at its end.
Layers are now synced as they are written. I did not prove that this was the cause.

The same desktops then ran on seven 2-core machines, with an eighth for `lab drive`, and the faults were real. `docs/performance.md` has the figures. One finding there was not the product's:
the machine whose port had 150 ms of delay also reported to the lab through it, so when the delay ended the lab's idea of its clock was off by as much, and it reported two overlaps of 86 and 132 ms. One of those stops was stamped 148 ms after the lab had received it.
Each set-up also had waits of up to 1.1 s while all 34 desktops filled their disks through the machines' tunnels, with no fault.

## The thresholds as they stand

If the host's own disk takes over 20 ms to sync a write, the host keeps it in `run_dir` meanwhile. Writes wait once that holds 32 MiB for a desktop, or 256 MiB in all. Desktops that are moving away may add 128 MiB, so that even a disk which hangs can be drained.

| When | What happens |
|---|---|
| At once | New desktops, standbys and replicas go to other nodes, unless none has room. A move that was heading for the node continues to another, and does not wait for the ailing node's copy. Unless the cause is its disk, the node stops leading the ledger. |
| After 30 s, or at once for a full disk or one that requests wait for | Spare nodes take over its replicas and its vote. If the cause is its disk or a slow port, the site also [drains](../docs/upkeep.md#drains) it, so its desktops move without a reboot. |
| 3 s after its last bad reading | The node counts as healthy again, and the drain ends. Desktops that have left do not move back. The 3 s double with each relapse, up to 48 s. |

A move that names a node with a slow disk is refused. One that names a node with a bad port, or for which only an ailing node has room, gets one attempt.

Trouble that most nodes share moves nothing. It raises an alarm once a reading has been 2.5 times its limit for 10 s. For `starved`, passing the limit is enough.

Each node compares these readings with those of other nodes in its site. It is ailing if, for a second, one of its readings is both over the limit and four times theirs.
Twice theirs is enough just after a cutover to the node has failed.

| Cause | Reading | Limit |
|---|---|---|
| `slow-disk` | The time to sync one block in `data_dir`, unless a lack of CPU explains it | 80 ms |
| `lossy-port` | Separate losses among the last 40 pings on the LAN | 2 |
| `slow-port` | The round trip of pings on the LAN (25th percentile), less the time that they waited for this node's CPU | 50 ms |
| `starved` | How late the daemon's timers fire for lack of CPU (70th percentile) | 100 ms |
| `full-disk` | Free space | The [floor](../docs/sick-nodes.md#a-full-disk) |

## How a node notices that it ails, and what follows

These passages were taken from the manual for release 6.

A desktop that is paused to move away may add 32 MiB, and all such 128 MiB, so that even a disk which hangs can be drained. That begins once a quarter of either limit is used.

A move that names a node with a slow disk is refused at once, and so is its dry run. The refusal gives the cause.
A move that names a node with a bad port gets one attempt, as does a move to a site where only the ailing node has room. A lack of CPU [delays moves](../docs/overload.md).

Trouble that most nodes share moves nothing. It raises an alarm once a reading has been 2.5 times its limit for 10 s. For `starved`, passing the limit is enough.
A site drains a node by itself only while three nodes are up and, unless its disk fails or requests wait for it, no other node is ailing or drained. `node undrain` ends that drain, and `node drain` makes it last until you undrain the node.

Each node compares these readings with those of other nodes in its site. It is ailing if, for a second, one of its readings is both over the limit and four times theirs.
Twice theirs is enough just after a cutover to the node has failed.

| Cause | Reading | Limit |
|---|---|---|
| `slow-disk` | The time to sync one block in `data_dir`, unless a lack of CPU explains it | 80 ms |
| `lossy-port` | Separate losses among the last 40 pings on the LAN | 2, or all for 5 s |
| `slow-port` | The round trip of pings on the LAN (25th percentile), less the time that they waited for this node's CPU | 50 ms |
| `starved` | How late the daemon's timers fire for lack of CPU (70th percentile) | 100 ms |
| `full-disk` | Free space | The [floor](../docs/sick-nodes.md#a-full-disk) |
| `failing-disk` | How long a host's writes have failed, while its partners' disks work | 2 s |
