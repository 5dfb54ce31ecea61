# A desktop's phase, and whole rollbacks

`Stopped` was true of a desktop that an operator had stopped, that had shut itself down, that slept, that was deleted, halted or contested, or that rolled back. Each caller told them apart by other flags, or forgot to.
Testers of release 6 found four bugs in rollbacks that came from that.

## The phase

| Option | Why not, or why |
|---|---|
| Store one state in place of the flags | Old entries must replay to the same states, and nodes of two releases share a ledger. |
| Add `RollingBack()` where it was missing | That is how it came to be missing. |
| Derive a phase, with one table of what holds in each | Built. A phase with no row keeps no memory and has no whole disk, and a test wants a row and a way to reach it. |

The table has three columns: whether memory is kept, whether the disk is whole, and why a user may not start the desktop. "May move" and "may be served" came out equal to "whole" in every row, so they are one.
`Stopped` stays for what it truly says, that an epoch has no process. Nearly all of its uses outside the ledger mean just that.

The test crosses 11 phases with 15 orders and 6 troubles. It needs no answers: an order is refused and changes nothing, or the desktop comes to rest with the power that was last asked for.

A rollback keeps its seat only if it has its epochs, which a ledger stores from version 7 on. So a record says by itself what it holds, and the loads need no recount at the upgrade.

## Room

| Option | Why not, or why |
|---|---|
| Keep room for the way back too | It doubles what a rollback needs. The way back frees as much as it writes. |
| Write in the order of the blocks | Trims early on would make the way back write data. So data goes first and holes last, and going back it is the reverse. |
| Leave a host as soon as the rest would not fit there | Each node knows its peers' space only to a sixteenth, so two could pass the desktop to and fro. A host leaves only at its floor, which the ledger always hears of. |
| Let a move take the half-written disk | The destination would need the rollback's state and both snapshots. A failover has all that already. |

Two things failed only on real disks. A rollback writes some 300 MB/s, so with figures a second old it still filled two nodes to the last byte when other files grew meanwhile. The host now measures after each write.
And a host that resigned the moment it was full went through 37 epochs in three seconds, most likely since it was a write ahead of its peers and so was chosen again. It now waits 2 s in each epoch.

Going back is not in the ledger. The next host tries forward again, which is as good, and either end is recorded only by a writer that has just made the disk equal to that snapshot.

## Telling a folder that it is a mixture

The first idea was a flag in the label, cleared when the ledger ends the rollback. That is wrong for the third replica, which may be in the middle when two have finished.
So the label keeps the range of epochs, and the export compares the replica's own position with it. Only setting the label has to be ordered with the writes.

## Patience

A host gave a rollback up after a minute without both snapshots on two nodes. Hundreds at once wait in one queue of fetches, so the last would have lost their power for nothing. The minute now begins again whenever another rollback on that host gets on. That was found by reading, and `TestARollbackWaitsWhileOthersOfItsHostGetOn` shows it.
