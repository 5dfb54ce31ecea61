# A copy of every disk at another site

**The problem.** When a site was destroyed, each desktop that had never left it was gone, and nothing had warned of that. Checkpoints existed, but only in standbys, which only commuters have.
This entry is the mechanism, and leaves out how the bids were tuned.

## What a copy is

These were weighed on paper, and only the last was built.

| Option | Against |
|---|---|
| A standby for everyone | Its host hashes and tracks the memory, keeps a shadow of it, and opens a session every minute |
| A backup service with its own store | Repair, eviction, erasure, lineage and recovery would each be written again |
| A second sender beside a standby's | A keeper takes one session for a desktop, and each sender would spoil the other's mirror |
| **A duty of the standby's sender, or else a sender of the disk alone** | The copy shares the standbys' quota, and `--copy-ahead=false` stops it |

So recovery needed one change: a checkpoint says whether its desktop was deleted. It used to be enough that it was older than the deletion.
A site in protocol version 3 would drop that field and fetch layers at a move's rank, so it is sent no such copy.

## Where it goes

No host knows another site's disks or link, and figures that were passed round would be old when a crowd acted on them. So the host asks, in the order of a rendezvous hash, and passes over a site that refuses, stays busy or is silent.
The hash has two levels, so that a site uses four others and not three hundred. When a second site is silent too, the host goes back to the first: it is probably cut off itself, and should not send every disk afresh when the link returns.

## Who knows the age

| Option | Against |
|---|---|
| Ask the keepers | Each `status` and each scrape would cross the WAN for every desktop |
| The host's memory | A restart forgets the site and makes all copies due at once |
| **The desktop's own ledger** | An entry for each renewal. A host gathers a second's into one, and records a standby's checkpoints only 15 minutes apart |

The host records a checkpoint only after the keeper has synced it, so the age is an upper bound. An arrival counts from the move's request, the last time in the ledger that is surely before the pause.
A site that gives a standby up says so, from each of its three nodes, without confirmation. If all three messages are lost, the ledger is wrong until the next renewal.

An idle disk could have counted as fresh for ever, at no cost. It is confirmed every 45 minutes instead, since the time that a recovery shows is the keeper's, and a checkpoint also carries the desktop's tokens.

## Deletion

Purging the standbys and then making a new copy would have needed no rule. It would also send each leaver's disk again, and leave it uncovered meanwhile. The purge now spares the disk at one site.

## What it costs

300 idle desktops at one of three sites, on loopback at a load average near 90, in one run of 30 s for each row. A goal of two minutes makes 120 times the usual sessions.

| | CPU of its 3 daemons, and of the other 6 | Bytes on all links, LAN included | Heap of the other 6 |
|---|---|---|---|
| No copies | 1.16 and 1.53 s | 2.5 MB | 35 MB |
| Copies, none due | 1.31 and 2.03 s | 2.5 MB | 57 MB |
| About 400 confirmations | 2.05 and 2.69 s | 4.0 MB | 56 MB |

So a confirmation takes about 4 ms and 4 kB. For 50,000 idle desktops that is under a tenth of a core and 70 kB a second in the whole cluster, by extrapolation. A resting copy takes 24 kB and two descriptors on each of its nodes.
The second row's CPU would be 3.6 cores for 50,000, if it is not noise. It was not traced. The 300 first copies took 26 s, which is the limit of four a second for each host.

## What went wrong

- **A disk that outran the link never got a copy.** A checkpoint needed all that differed to fit one batch of 4 MiB, and each look began the round again. A test that rewrites 6 MiB every 400 ms on 30 Mbit/s had none after a minute.
  A renewal now goes on while it has the link, and reads up to 64 MiB at one moment. The test takes 9 s. Sending from a snapshot would lift that limit too.
- **Copies starved late moves.** A desktop whose move has waited for half an hour renews its copy beside it. I had assumed that a waiting move holds no session. One that was overtaken does, so the keeper refused the copy, which bid again every 2.5 s.
  With 55 late moves in day-crowded.toml, that left 35% of the link idle. The copy now waits without bidding, and so grows older until that move arrives. Sending it inside the move's session, at its own rank, was not built. The move now [gives way](snapshots-closing.md#a-copy-beside-a-late-move) instead.
- Status.Far was meant to show that the other site's link is the full one. In a crowd both ends offer nothing, so it did not, which the simulator found.

## Under the week's lease, witnesses and generations

The copies were written before those rules. This is what holding them against each found.

**A copy binds its desktop to that site's lease (R10), and the list of such sites never shrinks.** In an upgrade the host listed each site before it learned that the site was too old. That site grants a minute, so a cut of a minute would have paused every desktop, and none would have had a copy.

| Option | Against |
|---|---|
| A copy that needs no lease, and boots only after `--switched-off` or under a new name | Two kinds of checkpoint in R3, and the kind changes whenever a standby takes the copy over |
| Take a site off the list once it has erased its copy | A new exchange that must outlast restores of both sites |
| Leave sites with short leases out of the choice | The choice is reviewed every 15 minutes, and leases lengthen seconds after an upgrade. A host that has heard from one site would also send it every disk |
| **Refuse at the one place that lists a site, if that grants under a day** | Chosen. The host passes the site over as after any refusal. A lease that is shortened later still binds the copies that exist |

**What it costs that every desktop now has a standby.** Less than I feared. A user's token already needs the leases of all sites (R13), so a copy pauses a desktop only when its user is shut out anyway. After a power cut, the review holds a desktop whether or not it has one (N5).
`desktop delete`, `erase` and `assign` are now refused for all desktops in a total cut. That stays: the reason was that a recovery would undo the order and revive a leaver's tokens, and an off-site copy does just that. `--here-only` and `token revoke` remain.

| Fault | Now |
|---|---|
| A deleted desktop could be erased in a cut, since its standbys were taken to be gone. Its off-site copy could then be recovered | Refused like any other |
| A deletion said that the standbys were gone while a silent keeper still had the memory | The keepers confirm that, as they do a whole copy |
| A desktop from before the upgrade had no time in its record, so no alarm ever named it | Its host notes one |
| The three nodes report an eviction 3 s apart. The last report disowned a copy that had been made again, and sent the disk afresh to another site | A node that has a checkpoint again says nothing |
| A disk is wiped and assigned, and its site is lost. The new user gets the last one's files | The change of user renews the copy at once, and a recovery from before it is refused without `--other-user`, as such a rollback is. At first the plan only named the earlier user, which a recovery of 150 desktops would have passed unread. To give the desktop to nobody would change R7 |
| `Move.Rebalance` and `Checkpoint.Deleted` reached a ledger in version 5, whose older nodes drop them | Left out there. A dump of every field of the state and the commands, by reflection and for both releases, found them |

Tests on real nodes mostly end before a first copy is due, so they say little about copies. I ran 86 of them, on restores, cuts, drains, removals and lost sites, with the goal compiled in as 15 s. Five failed, each only where it asserts that no copy exists or that the goal is four hours.

**A destroyed site of 150 desktops** ran again 2.6 s after the order with 256 KiB on each disk, and after 3.4 and 3.7 s with 12 MiB. The difference is the reading of every block, by which a recovery prefers a sound checkpoint: about 2 GB a second from a tmpfs.
So the goal of a minute holds up to about 700 MiB a disk on that rig, and not at the true size. Trusting a recent scrub would mend that, and was not built.

## Increments for the operator's tools

A qcow2 cluster hides all beneath it. With the usual 64 KiB, one changed block in each hundred would bring fifteen others along, and the node would have to send those. An increment's clusters are 4 KiB instead, which limits its disk to 8 TiB.
Subclusters would do as well, but the library that reads qcow2 here is not given such files. For 1% of 1 GiB, the file has 12.5 MiB, of which 2.3 are tables.

The format knows a backing file only by name, and a wrong one gives a wrong disk with no error. So each export carries a label in a header extension, which QEMU passes over.
The label also settles which files `import` may follow. A downloaded header could name another user's disk, so a file outside the folder is read only if its label matches. `image import` follows none.

## When a copy is made, and what it takes

These passages were taken from the manual for release 6.

| Question | Answer |
|---|---|
| Where is it? | In a [standby](../docs/moves.md#standbys), if the desktop has one that is kept fresh, and otherwise at a site that Driftdesk picks. It goes to another if that site is lost, drained or full, or takes nothing for an hour. |
| When is it made? | 2 to 10 minutes after the desktop's creation, and by every move. It is renewed after 30 minutes, and after a change of user. |
| What disk does it take? | The overlay and its layers on three nodes, and at worst the overlay twice. That counts towards `standby_quota`, and is evicted before any standby that a move is likely to use. |
| What link does it take? | The overlay once, and then what changes. It uses idle time at first. From 45 minutes, or three hours in a standby, it competes with copying ahead, but never with a move that can be on time. |
| When does it grow old? | While copying ahead is off, moves are paused, the site is cut off, or the desktop writes faster than the link carries. Behind an hour of copying ahead, a commuter's gives way, and may be 15 hours old. |
| When is there none? | While no other site is upgraded and grants a `site_lease` of a day or more. The copy would otherwise pause its desktop in a cut. Shortening the lease later does not take a copy back, so a longer cut then pauses that desktop. |

A checkpoint outlives a change of the disk's size. The desktop is recovered with the larger of the checkpoint's size and the one that its standby last heard of.
