# How much disk standbys may take

## The problem

A whole rush on separate machines had 96.0% on time in the morning and 72.1% in the evening. During the workday, 14 of the 15 home nodes had passed standbys on or given them up, each with at least 6.8 of its 22 GB free.
The default `standby_quota` was half the file system. A home site runs almost nothing by day, and downtown almost nothing by night, so half of every disk lay idle exactly when standbys needed it.
The docs said to raise the quota, which is a warning where a default should have been right.

Reading the code showed five more faults:

- The quota ignored free space. Below it, standbys stayed while desktops' writes were rationed.
- The second copy of a standby's memory counted against the quota, but did not give way to it. So a whole standby could be deleted to keep a spare copy of another.
- A standby was deleted whenever passing it on failed, even for a passing reason such as a change of keeper.
- A full node deleted its own least likely standby, although a full peer might hold a far less likely one.
- Whichever node the sender first met decided for its whole site whether a new standby would fit.

## Options

| Option | Against |
|---|---|
| A larger fixed share, such as 90% | It is still too much beside running desktops, and too little without them |
| Keep free all that the running desktops' disks could grow into | Disks are thin. 35 desktops of 1,920 MiB, on three replicas, would claim nine times the node's 22 GB |
| Tell the ledger how much of each disk could be reclaimed | Placement would be exact, but it changes a replicated rule, and is stale by the time it is used |
| Leave a fixed part free, and evict when it is not | Chosen |

The part is a sixteenth. The ledger refuses a node new copies at a twentieth, so standbys have gone before they can cost a desktop its place. A large first visit can need more than that gap.
When the ledger refuses one for disk, the receiver asks the site's nodes what they could free, and if three have enough it asks again without the size.

## What went wrong on the way

- **Two standbys went where one would have done.** One node has the site give up a standby. A second node, just as full, then sees it gone from the ledger while its files are still on the disk, and picks the next.
  A standby must now be in excess at two checks in a row, and a node counts the files of what it has just evicted as free. The test failed once in three runs before that. I inferred the cause, and did not trace it.
- **The test of a displacing move passed with that code removed.** A sender counts a quarter of a desktop's memory, and the test's desktop fitted anyway. With a larger one the move is refused without the code.
- **One full node cost its site every standby.** The audit filled one disk of a three-node site for 3 s, and that node gave up eight standbys in 1.1 s. No peer could take them, since all three held them already.
  A node whose disk would be too full even without standbys now gives up none while their other two holders have room. Dropping only its own replica was the other choice, but the ledger would give it the replica back at once.

## What a standby takes

With 35 of whole-rush.toml's desktops, each took 256 MiB for its three replicas and 121 MiB for the two copies of its memory, at either end. The second copy is therefore 16% of the whole, and is the first thing to go.
A store may also keep garbage of up to two fifths of its live data. I left that alone: compacting a standby frees nothing while its checkpoint links the old segments, and needs free space first.

## Left open

While a site is cut off it cannot find any standby's desktop, and so evicts none. Its own desktops then have the free sixteenth and the second copies' space to grow into.
