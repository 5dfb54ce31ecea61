# Replicas that are no disk their desktop ever had

A replica is a mixture of moments while a move fills it, a rollback rewrites it or its host repairs it. With current disks that does no harm: a quorum has a whole replica that is as new, or the ledger has the work finished.
A site's backups are each from another moment, so neither holds of them. Testers had a [half-copied standby](bugs/restore-boots-half-arrived.md) and [half a rollback](bugs/restore-boots-half-rollback.md) boot as the desktop.

## Options

| Option | Why not |
|---|---|
| Raise the floor to the position at which the disk became whole | It needs new fields in two commands, does nothing for backups of the last release, and only covers a ledger that is ahead. `site recover`, which the runbook then asks for, waives the floor and boots the mixture. |
| Go by the label's `Standby` | A label is written after the arrival, so a power cut just then would halt a sound desktop. The stamp's OPEN is synced before ownership passes. |
| Report the desktop as lost, for `desktop recover` | That erases nothing either, but a resident has no way back to being away, and a rollback's mixture is best mended where its snapshots are. |
| Make the backups one moment | Nodes are backed up without their daemons, and a node that is not restored has today's ledger. |
| A new field in the stamp for a repair | It was written, and dropped: the store already knows that it is filling, also in old backups. |

## The choice

Each replica says what its own folder shows, and the failover judges that (D12). It reuses the halt of N8 and the branch from nothing of R8.

A mixture counts only once two replicas are spoilt, under an operator's leave with no two sound ones, or if the ledger has lost the rollback. Passing over a replica under repair at any other time could lose a write: it may be the only sound one that has it.
A lone whole replica that is no backup is not preferred, since it may lag by days, while the rollback's undo has the latest disk.

## What went wrong on the way

A rollback was first taken for forgotten if the replica's term was a stray (D10). A term that was given out just after the backup can have an index below the restored ledger's next branch, and passes for an ancestor. Three of four seeds showed that. The label now stays for as long as the replica's term does.

Any leave was first enough for a mixture to count. `TestRecoveriesAtRandomAfterAPowerCutLoseNothing` then had a desktop halted whose two sealed replicas had not logged OPEN. The newer of two sound replicas is always whole.

## Limits

A replica whose last write was a rollback's last, or whose rotten block was mended since its last write, is whole and counts as a mixture. That costs an operator's start, and only after a restore.
A halted mixture is still sent off the site, after the earlier checkpoint has been set aside.
