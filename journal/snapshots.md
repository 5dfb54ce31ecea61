# Yesterday's disk

**The problem.** Only the latest checkpoint was kept, so a file that was overwritten was ruined at both other sites within 78 s.
History had to cost only what changes, survive a site, stay off the link at rush hour, and leave the ledger and the rules of ownership alone.

## On one node

| Option | Why not, or why |
|---|---|
| Hard links to the segments, as for a checkpoint | Compaction moves the blocks that have not changed to new files, so each moment comes to pin its own copy of them |
| Copy a block aside before it is overwritten | A read, and a second file to sync, in the path of a write |
| Have compaction spare old versions | A segment's summary has one entry for a page, so it is a new format. History would also go with a replica that is evicted or damaged |
| **Links, and a map of each moment by hash** | Chosen. After compaction the maps are pointed at the new segments, and only what the store no longer has is copied |

The first and the last were built. `BenchmarkDay` keeps 24 moments of 256 MiB, between which 122 MiB change. Beside the store, links alone took up to 876 MiB, and the maps 38.
That is less than what changed, since the rest lay in garbage that the store had yet to compact.

The store gained only a view: a clone of its tree, and a note of each extent that is replaced while the view is open. So half a million pages are looked up without holding the index's lock.
In `BenchmarkTake`, on a tmpfs, the first moment of 2 GiB took 0.66 to 0.89 s, and the longest write beside it 5 to 14 ms.

## Between sites

Only the last of these was built.

| Option | Why not, or why |
|---|---|
| Keep old blocks in pages beyond the disk's end | Replication, repair, erasure and recovery would all come free. But a first visit would carry five weeks of history before its cutover |
| A snapshot is a checkpoint that both ends keep | Costs nothing while the two sites stay the same. It cannot make a copy again once the standby has moved on, so a replaced node, an eviction, a lost site and a rollback at a third site each need a second mechanism |
| **Any node fetches a snapshot by its root, and takes what it can from its own replica** | Chosen. It is that second mechanism alone. The schedule then takes its snapshots together with checkpoints, which keeps the gain of the first |

The first version took them on the hour, and after two hours let them outbid nearly every copy ahead. A link that is never idle would have paid for history with late trips.
Twelve desktops wrote 16 KiB/s for a minute, on six real nodes, with a period of 10 s. One run of each, all at once on ten cores:

| | Snapshots | Blocks and hashes sent between sites for them | All daemons' CPU |
|---|---|---|---|
| No schedule | 0 | 0 | 12.1 s |
| At the period's end | 72 | 706 kB | 14.9 s |
| With a checkpoint | 73 | 0 | 13.3 s |
| 60 desktops that never write: no schedule | 0 | 0 | 7.6 s |
| The same, with the schedule | 0 | 0 | 7.7 s |

The ledgers had the same number of entries with the schedule as without. The simulator of days plays no snapshots, and no whole day was timed with and without them.

## Who knows of them

A list in the desktop's record would be 35 entries of over 100 bytes in every cutover, and an entry in the log each hour. Worse, it would be lost with its site, and go back with a restored ledger, which would then have later snapshots deleted.
So the nodes' folders are the only list, and the host asks them. That is safe because thinning counts later snapshots and never reads a clock: what is spent among some of them is spent among all.
A test of that property found the first version wrong, for clocks that jump back into an earlier hour. Only a deletion by hand needs a tombstone.

The rule of lineage needed one line. A snapshot whose writes a recovery has lost is a stray, and the schedule thins it only if a later stray of its branch stays.
[An earlier guess](lineage.md) was that a rollback would be a fork. It is ordinary writes between two epochs instead, after a snapshot of the disk as it was. A fork would have made every checkpoint a stray, and set it aside under an alarm.
The ledger only keeps the desktop stopped and in place until some host has finished, so no model changed.

A clone is an import of the snapshot as a private layer. Writing it into a new desktop's overlay would share more, but a crash would leave half a disk, and the old desktop's own private layer is erased with that desktop.

## What the tests found

The storm adds snapshots, rollbacks, deletions, resizes and evictions to the simulation's faults, reads every copy as it appears, and compares it with what the guest had written.

- A block that rots in a shared segment is rotten in the replica too. The node dropped its snapshot, fetched it again, and linked the same block for ever. The replica is now repaired as well.
- Damage first condemned a node's whole folder until it was empty. One rotten snapshot that no other node had then kept that node from ever fetching another. Suspicion now lies on each snapshot, and the next shares no block with those.
- A recovered desktop knows only the sites that have a standby, so its erasure missed one that had only history. Its first survey now asks every site.

After those it passed 1,500 seeds, and 2,500 others after the last change to the protocol. Of seven guards that were removed one at a time, the tests missed two, and each now has a script:
that a snapshot waits for writes which only the peers have synced, and that a rollback waits for a second copy of its undo.

## Left out

Nothing reads snapshots through for rot. A named snapshot's new blocks may cross the link twice, since copying ahead cannot refer to them. A fetch has one part in flight, so it uses about half of a long link.
`node export` does not read the folder. Thinning on a full disk goes by each desktop's mean size of snapshot, so it may drop more than it must.

## The finer rules, and what a snapshot costs

Each hour's is taken together with its first [checkpoint](../docs/lost-site.md) for another site, or else towards its end. A desktop has none in its first half hour. Give every node the same settings, since those of the desktop's host apply:

| Kind | Is on a second node | Is at a second site |
|---|---|---|
| `named`, `undo` | Before the command goes on | As soon as the link allows, after moves. `take` waits 3 s for that, and says whether it has happened |
| Scheduled | Within seconds | Within seconds, if it was taken with a checkpoint. Otherwise after the next checkpoint, in idle link time, and on a busy link only once it has been kept for a day |

If a node or a site is lost, the others copy its snapshots again. So they do after a site has been silent for six hours.
A node that gives up its replica, as for the standby quota or its removal, keeps the snapshots until they are as safe elsewhere, and `node remove` waits for that.
A block that has rotted is found when it is read. The read goes on at another node, and the node's copies are replaced.

With less than 1¼ margins free, the node takes and fetches no more snapshots. With less than one, it drops its own copies until it has that again. `status` has an alarm for each, the second for a day.

1. It takes from the desktop whose snapshots take the most space there, but no desktop's last while another has two.
2. Of that desktop's it drops those of its user first, then the hourly, daily and weekly ones, each oldest first.
3. The oldest scheduled one comes next, and last those of operators and those that have writes which the disk has lost.

A node needs room for each block that a snapshot has and the disk has since replaced, and for an index of 1.2% of the overlay. Up to 1/16 of the replica's size may wait to be freed.
The ledger has no entry for a scheduled snapshot, and a cutover carries nothing of them.

| With 512 MiB of overlay, and a client that writes 4 KiB at a time | It takes | The longest write |
|---|---|---|
| No snapshot | | 4 to 43 ms |
| The first snapshot | 0.41 s | 8 to 9 ms |
| The next, after a tenth has changed | 0.07 s | 6 to 12 ms |
| Rolling that tenth back | 0.46 s | |

That is three runs of `go test -tags long ./internal/lab/e2e -v -run MeasureWhatSnap -history-mib 512`, on ten cores of a busy virtual machine whose one disk had all the nodes.
A snapshot that a rollback must bring from another site comes at about half of a 100 Mbit/s link.
