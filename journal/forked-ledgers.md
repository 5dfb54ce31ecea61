# Where a forced ledger says that it forked

A node must know, before Raft sees a message, whether its sender's log lacks entries that it has committed.

| Option | Why not |
|---|---|
| A field of the ledger's state | A node that has just booted has no state until it is admitted, and must already judge the answers to its census |
| A new kind of record in the log's file | The release before refuses the file, and the census that carries it |
| The upper bits of the term | Chosen. Every message, file and census has the term, and older nodes pass it on untouched |

Each forced log starts 2^20 entries further on, so a later fork has a higher term. That leaves 2^24 elections between forks.

When two ledgers meet, stopping the nodes that know more would let one mistaken command take a healthy site down. So a log that still has a quorum wins.
The exception is a forced ledger that has locked those nodes out and has had two nodes: it may have taken writes, and its operator chose it.
