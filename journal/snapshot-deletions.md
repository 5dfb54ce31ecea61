# A snapshot's deletion is never forgotten

**The problem.** No ledger lists snapshots: one exists while some node has it. So a deletion must outlast every copy. Release 6 kept the last 128, and only on nodes that had held the snapshot. Testers brought a deleted one back in [two](bugs/deleted-snapshot-comes-back.md) [ways](bugs/old-snapshot-deletion-forgotten.md).

| Option | Why not |
|---|---|
| Forget a deletion once every holder has confirmed it, as an erasure does | Nobody knows the holders. A node that has lost its replica may have a copy, and a node's backup brings one back after all have confirmed. Asking the whole cluster would seldom get every answer |
| Keep deletions in the desktop's record | The record is lost with its site and goes back with a restore, while the snapshots do not. It would also grow what every cutover carries |
| List the snapshots that are alive, and drop all others | One that only a silent site has would be missing from the list, and be erased with no order |
| Send all deletions in every survey | A year of hourly deletions is 79 kB, in each answer of six nodes |

**What was built.** An album keeps every deletion for as long as its desktop exists, at nine bytes each.

- A survey's answer has the latest 128, any among the snapshots that the question names, and a count and a sum of hashes of them all.
- If some node shows a snapshot that another was not asked about, and that one has more than 128, it is asked again. So no list shows a deleted snapshot, even for a moment, and that also holds for a search with no host.
- The curator has each node whose sum differs learn from the one that has most. If the asker's deletions are the teller's first ones, which is usual, only the rest are sent. A node that knew others then has most, so they converge.
- An album with no replica beside it stays until two nodes of one site keep the same deletions beside theirs.

**In a mixed cluster** a node of release 6 gives no sum, and is told only the deletions that some node has yet to act on. A curator of that release never lets an album of deletions go, so neither a removal nor a deleted desktop's purge waits for one there. The index has the same format.

**The bound.** A user could grow an index without end, so users take no more snapshots after 65,536 deletions, which is 590 kB. Refusing deletions was turned down, since they are the way out of a full disk.

**Left.** If every node that knew of a deletion is lost or restored from before it, the snapshot is back, like all else from that time.
