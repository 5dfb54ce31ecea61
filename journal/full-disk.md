# A full disk

## The problem

One desktop's writes could fill all three nodes of a site. The ledger's next append then failed everywhere, so `delete`, `drain` and `token revoke` failed, and those were the ways to make room.
With one node full, the ledger went on, but that node lost its lease after a few thousand entries, and its desktops were rebooted elsewhere.

## Room for the ledger

| Option | Against |
|---|---|
| Have the daemon's other writers stop at a floor | It does nothing about a log file, a core dump or an operator's copy, which are how disks usually fill |
| Preallocate the ledger's file | A snapshot is a new file beside the old one, so it would take two files that swap, and a format that tolerates old records after the end |
| A ballast file that is deleted when the disk is full | The replicas retry four times a second, and would take the space first |
| A ballast file that shrinks by what one write needs, under a lock that is held until that write is done | Chosen. It needs no change of format, and holds against any writer |

A file system with a journal reuses blocks only once their release is durable, so the shrinking is synced.

## Holding writes back

The reserve alone leaves the site in a poor state. A write that fails inside a replica stays in its queue, so the desktop cannot be paused or moved, and all three nodes count as down.
So a write now waits before it reaches any replica. Failing it was the other choice, but a guest that gets an I/O error remounts its file system read-only, and that outlasts the shortage.

My first plan let overwrites pass below the floor and held back new blocks. But an ordinary desktop writes a new block every few seconds, so all would have stalled together with the one at fault.
A ration for each desktop is three lines, and the fastest writer uses its own up first.

Running it by hand showed what the tests had not: `node drain` of such a desktop failed after twenty pauses, because the stand-in cannot stand still with a request in flight.
QEMU's supervisor puts slow requests off by itself, and must not be given the error, so only the stand-in gets `ENOSPC`, and only while it is paused.

## The lease

A follower acknowledges only what it has synced, and Raft limits what it sends unacknowledged. In the simulation, a node with a full disk lost its lease after 4,187 small entries, at the limit on messages in flight.
After one lost message it took 218 entries of 8 KiB, because the leader then repeats one message of at most 1 MiB from the last acknowledgement. Both limits are gone. Compaction already bounds the log.
The price is that such a leader repeats up to a few megabytes ten times a second, to one broken node.

## The thresholds as they stand

| Free space at the host, or at both peers | What happens |
|---|---|
| Less than a margin above the floor | [Snapshots are thinned](../docs/snapshots.md#when-disk-runs-short), under an alarm. |
| Less than twice the floor | Replicas are compacted until they hold little garbage. |
| Less than the floor | `status` has an alarm, and the node takes no new copies. Each desktop may write another sixteenth of the floor, so the one that is filling the disk is the first to wait. |
| Less than half the floor | All writes wait. The rest is left for compaction. |

A full disk stops neither the ledger nor a lease, so `desktop delete`, `node drain` and `token revoke` still work. The ledger alone may use the file `reserve` in `data_dir`, of 6 MiB plus three times its own size.

## The ledger's reserve

These passages were taken from the manual for release 6.

| Free space at the host, or at both peers | What happens |
|---|---|
| Less than twice the floor | Replicas are compacted until they hold little garbage. |

A full disk stops neither the ledger nor a lease, so `desktop delete`, `node drain` and `token revoke` still work. The ledger alone may use the file `reserve` in `data_dir`, of 6 MiB plus three times its own size, and the inodes of eight empty files beside it. A disk counts as having at most 1 MiB free for each free inode.
