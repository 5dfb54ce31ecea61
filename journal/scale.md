# What grew with the number of desktops

## How it was found

`experiments/scale` was written first and run on the control plane as it was. At 10 sites of 500 desktops, a third of the simulation's time (14.5 of 47 s) was `Agent.leased`.
Four times a second it sorted the names of every desktop that the node had any part in, visited each, and then walked them all again to see whether any disk was failing.

The agent now keeps a list of the desktops that hold a process or wait for the lease, and a set of the replicas that are failing. The same profile then gave `leased` 2.4 of 39 s.
A real daemon with 700 to 1,050 desktops still spent 100 ms of 4 s there, most of it reading each one's record and epoch for a test that `syncMachine` had already made. That test was removed, and not measured again.

One lease page shared by all a node's processes would remove the last store for each desktop. It was not built. A process that a new daemon fails to adopt must stay stopped, which it does now because nobody renews its own page.

## Snapshots

A benchmark with 4,200 residents, each with 12 moves and 8 stalls, showed two things that the simulation's short histories had hidden.

| | On the loop | Off it | Size |
|---|---|---|---|
| s2, all on the loop | about 250 ms, the sum of the next row | | 5.7 MB |
| s2, records encoded off the loop | 0.5 ms | 248 ms | 5.7 MB |
| zstd, the same | 0.5 ms | 491 ms | 3.8 MB |

A quarter of a second on the loop is the whole of a cutover's deadline. Records are immutable, so only the list of them has to be taken there.
And a census carries the snapshot and the entries after it in one message of at most 8 MiB, so a large site's nodes could not have rejoined. zstd, and a snapshot after 2 MiB of entries, moved that limit. [northlake.md](northlake.md) removes it.

## A node's death

Three real daemons on loopback, with idle desktops of 1 MiB, each its own process. The figure is the time after `failover_after` at which the API first listed all as running.
Each is one run, on a machine whose load was 78 to 102 on 32 cores, and one listing could take a second or more.

| Desktops on the node | Before | Processes made during the lease's wait |
|---|---|---|
| 400 | 3.05 s | 2.48 s |
| 700 | 4.15 s | 3.96 s |

The second figure for 700 looked like a busy daemon, and was not. In another run a survivor used 8% of a core over those four seconds, and the logs showed every process given its lease between 2.7 and 2.9 s.

A restart of a daemon with 400 or 700 desktops left their disks waiting for at most 0.7 s, before and after, and rebooted none. It was left as it was.

With a node gone from a site of three, each desktop's host probed it every 400 ms for as long as it stayed away. Hosts now drop that link while another peer serves.

## CPU that is not flat

The simulation's CPU time for a node rises about threefold from 10 sites to 100, and no further to 200. It rises as much for an idle node, which sends nothing between sites and makes
the same 79 callbacks a second at every size. That points to the caches of the one process that holds them all, but no counter was read to confirm it.

The 200 sites took 41 minutes and 16 GiB. They were run from a build about 15 minutes older than the other three sizes, and all four from before the last change to `leased`.

## Finding a desktop, and what grows with desktops

These passages were taken from the manual for release 6.

### Finding a desktop

A name's two registrars are chosen by hashing it. The first grants the name, and both are told of each move. A site that a desktop has left keeps a forwarding record.

A node that is looking for a desktop asks both registrars, and the site where it last heard of the desktop. They pass the question on to the site that has the desktop, which answers directly. If answers differ, the highest epoch wins.
An API call searches once, and is then passed straight to the host. That takes two round trips, or four if a connection must first be opened, and none if the desktop is at the caller's own site.

Few things involve every site. They are the lease between sites, a search that neither registrar has answered for 900 ms, a name sync, the [check of a ledger](../docs/data-folders.md#after-a-whole-site-has-restarted) after its whole site has restarted, the revocation of tokens, the deletion of layers, and operators' commands about the whole cluster.

### What grows with desktops

| Item | Cost |
|---|---|
| An idle desktop | It needs no message, timer or wake-up. Each renewal of the node's lease is one write to the memory of each desktop that the node hosts. Replicas and standbys need nothing, and a dead node is not probed once for each of them. A node checks the files of 16 replicas a second, however many it has. |
| A ledger's records | There is one for each desktop that is or has ever been at the site, and one for each name of which the site is a registrar, which comes to twice the average site's desktops. They are never removed, because they hold each name's highest epoch. One that only points to another site takes about 800 bytes. |
| A snapshot of the ledger | One is taken every 2,048 entries or 2 MiB, and when its members or its version change. With 4,200 desktops that have full histories it stops the control plane for 0.5 ms, and takes 3.8 MB (`go test ./internal/control/ledger -bench Snapshot`). A node that rejoins is sent all of it, and refuses one that unpacks to over 1 GiB. |
| A node's death or return | This is one ledger entry, which updates the records of all that the node held. Replacement processes are prepared while its lease runs out. |
| The standby quota, preloading, copying ahead and keeping layers | These read the ledger's records every 1 to 10 s, and [scan](../docs/moves.md#what-goes-first) each desktop that has a standby. |

### Simulated figures

```sh
go run ./experiments/scale             # 10, 40, 100 and 200 sites: about an hour, and 16 GiB with GOMEMLIMIT=16GiB
go run ./experiments/scale -sites 10   # about a minute
```

This runs the product's own control plane (ledgers, replication and cutovers) in a deterministic simulation, which checks the promises throughout.
Each site has 5 nodes and 500 desktops. Sites are 80 ms apart, and lose 0.3% of datagrams. An eighth of the desktops visit another site and return, leaving standbys and records.
Another eighth then commute, and the last two minutes of their rush hour run at the true rate and are measured. Of all these, 70% go to a tenth of the sites, the **popular** ones.

Desktops' processes and the bulk transfer are models, and the desktops make no disk requests. Copying ahead, the link's scheduler, the API and the transport are left out.

| **Simulated**, seed 1 | 10 sites | 40 | 100 | 200 |
|---|---|---|---|---|
| Nodes | 50 | 200 | 500 | 1,000 |
| Desktops | 5,000 | 20,000 | 50,000 | 100,000 |
| Ordinary node: records in its ledger | 1,441 | 1,519 | 1,532 | 1,535 |
| Heap, MiB | 2.46 | 2.50 | 2.53 | 2.54 |
| Callbacks a second, in the rush | 82.7 | 82.7 | 82.2 | 82.4 |
| CPU, ms a second: idle, rush | 0.4, 0.4 | 0.8, 1.6 | 1.2, 1.2 | 1.2, 1.1 |
| WAN bytes a second: idle, rush | 0, 248 | 0, 256 | 0, 239 | 0, 248 |
| Popular node: records in its ledger | 1,985 | 2,284 | 2,339 | 2,371 |
| Heap, MiB | 4.92 | 4.74 | 4.58 | 4.68 |
| Callbacks a second, in the rush | 98.7 | 102.7 | 106.7 | 104.8 |
| CPU, ms a second: idle, rush | 0.5, 0.6 | 1.2, 2.5 | 1.7, 1.9 | 1.6, 1.7 |
| WAN bytes a second: idle, rush | 0, 621 | 0, 737 | 0, 885 | 0, 856 |
| WAN bytes of control for one move | 43,553 | 44,662 | 45,303 | 45,435 |
| Round trips to find a desktop, p99 of 5,000 | 1.5 | 1.5 | 1.5 | 1.5 |
| The same, with a popular site cut off | 1.5 | 1.5 | 1.5 | 1.5 |
| Desktops on the busiest node | 164 | 184 | 189 | 195 |
| Seconds after `failover_after` until all run again | 3.5 | 1.9 | 1.6 | 2.9 |

CPU is the real time spent in a node's callbacks, on a busy 32-core virtual machine, so a seed does not repeat it. All the nodes share one core's caches,
so it rises even for an idle node, whose work hardly depends on the number of sites. The better measure of work is the number of callbacks, each of which handles one message or timer. WAN bytes are messages sent and received, relays included, without packet headers or the lease between sites, of which a site makes at most eight renewals in 5 s.

`go test -tags long ./internal/lab/sim` compares 10 small sites with 20 in the same way, and fails over a node that has 700 desktops.
