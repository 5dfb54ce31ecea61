# How a checkpoint reaches a standby's new node

Only a desktop's host can say that a standby's disk is one that the desktop had. Once the host is gone, each replaced node took a checkpoint away for good.

| Option | For | Against |
|---|---|---|
| Replace no replica while the desktop cannot be found | No new message | New disks still wear checkpoints away, a removal can wait for ever, and a search is no part of the ledger |
| Roll the standby back to its checkpoint, and let every node mark that | It copies with the code that exists, and keeps hard links | It undoes what was copied ahead, and would change the disk under an open transfer |
| Record in the ledger who has a checkpoint | Every rule of placement could see it | Three more entries for each move, in the rush hour |
| **The keeper asks before it lists a peer, and the peer copies the checkpoint** | It covers spares, removals and new disks at one place, and costs nothing until a node changes | A copied checkpoint takes its full size |

The last was built. A peer whose replica equals the checkpoint marks that instead of copying, which is the usual case for a standby that was left by a move.
