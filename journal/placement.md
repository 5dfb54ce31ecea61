# An heir for each desktop

## The problem

Placement looked only at the host's memory. A site could fill every node, and a failover then booted on whichever replica had the newest disk, with or without room.
Disk was not looked at at all. All of this was plain from the code.

## Keeping room for a failover

A desktop can fail over only to one of its two peers, so free memory elsewhere in the site is no use.

- **Keep one node's worth free in the site.** It says nothing of whether the room is on the right peers. Not built.
- **Solve the packing at each admission.** Every node would do it for every entry, at a cost that grows with the site's desktops. Not built.
- **Name one peer the heir, and sum by pairs of host and heir.** Chosen. The test reads one number for each node of the site.
  It also spreads a failover: the leader used to choose each host by free memory before any of its earlier choices had been applied.

The choice is greedy, so it wastes room when nodes are small. Five nodes with room for 10 desktops each took 40, which is all that is possible. With room for 2 each they took 6 of a possible 8.

## When the newest disk is not on the heir

D3 must choose the newest disk. Letting the heir fetch what it lacks would have been a new rule, with a log to copy. The node with the newest disk instead becomes the host without booting,
brings its peers level as any host does, and gives the desktop up. The second failover finds equal disks and takes the heir. The wait for the dead host's lease runs through both,
so `TestFullSiteRefusesAndCanFailAnyNodeOver`, which keeps the last writes from every heir, is within the usual 4 s.

## Disk

An overlay may grow to 60 GB and usually holds 2 to 6, so counting full sizes would refuse a site that is a tenth full. Nodes report what is really free instead.

The first version tested the disks again when a name was granted. One run of the end-to-end test then hung in `desktop create` for a minute. The likely cause was a disk that was reported full
between the claim and the grant, which left the claim waiting. A claim that was admitted now goes through, and the next six runs passed.

## Peers that are up and out of reach

The leader hears heartbeats, so it cannot see that a host's writes reach nobody. The host now says which nodes owe it an answer, and the ledger treats them as it does a sick peer.
Resigning at once would be simpler, but it costs the desktop its memory, and does not help if the fault is at the peers. So the host resigns only when spares are silent too.
In a site of three there is no spare to tell the two cases apart, and it goes on waiting.

## A reserve of 5% of what?

The first run of the rush hour under the disk rule refused 34 of 60 morning moves. The machine's file system was 252 GiB on paper, with all but 44 GiB reserved for others,
so 5% was more than half of what was free. A file system's size is now what is used plus what may be, as `df` counts its percentage.

## Nodes that cannot run QEMU

Placement knew only memory and disk. At a site where some nodes lacked QEMU, a move was refused by whichever keeper was chosen, a new desktop retried its boot for ever,
and a create was refused if the node that took the call lacked QEMU, though it would not have been the host.

Each node now tells the ledger which kinds of guest it cannot run. It lists what it cannot, and not what it can, so a ledger in which nobody has spoken places as the previous release does.

| How a node finds out | For | Against |
|---|---|---|
| Start a QEMU when the daemon starts, and then now and then | Heirs are right from the first | Every node pays for it for ever, even in a cluster of stand-ins. The answer can still be out of date, so the next row is needed anyway |
| Look for the program each second, and start a QEMU only after a real start has failed (chosen) | Costs nothing while all is well | The memory for a failover may be held at a node whose QEMU is broken and has never been tried |

Neither was measured. A host that cannot boot a desktop uses the path that was built for a host that lacks the memory (D6). The obvious trigger is for the node's report to mark
its desktops that have not started. That is unsafe: a process runs for a moment before the ledger records its start, and D6 waits out no lease. So the host asks for a new epoch
itself, in which nothing can have run, and yields that one.

Placement only prefers able nodes. If there is none it chooses any, because a stopped desktop may be stored where it cannot run, and the keeper then refuses a running one with QEMU's own words.
