# Delete only on a record

Nodes deleted every folder that their ledger did not list. So each mistake of a ledger, whether new, foreign, old or forced, became a loss.

| Option | Verdict |
|---|---|
| Give each log a random identity, and delete as before | It stops a foreign or new ledger, but not an old or forced one, and the logs of released versions have none |
| Leave unlisted folders where they are | The next standby of that desktop would open the folder and overwrite it |
| Keep every removed copy for a week | It breaks the promise of erasure, and doubles the disk of a drain |
| Delete on a record, and rename all else | Chosen |

The ledger already had the records: `Former`, and erasures. Setting aside is one rename, with the reason in the name, so it works on a full disk.
Nodes tell the ledger what they hold aside, since `status` asks one node of a site, and since an erasure must list the nodes that it waits for.

A copy is not put back by itself. Nothing shows that it is newer than the replicas that are in use, so an operator exports it and compares.
Each folder has a label with its desktop's layers, or a copy would be useless without the ledger that had forgotten it.
