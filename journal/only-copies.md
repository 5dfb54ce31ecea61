# Which snapshots may go, and whose they are

Snapshots were written before users had generations, and before twins, witnesses and backups. This is what holding them against those rules found.

## A shortage of space

A node that was short of space dropped its own copies, the user's first, so that no guest could stop its neighbours' writes. But a site's nodes hold the same disks, and so fill together.
So an undo that had the user's latest work could go from all of them. In the simulation, a lost desktop's latest snapshot did.

| Option | Why, or why not |
|---|---|
| Drop undos last | They still go, and without a word |
| The curator lets a node drop one that two other nodes have | Two copies must stay somewhere, and the nodes that fill together have them. It gains only for one odd node, which a drain already relieves |
| **A node drops only the schedule's, and not the last of a branch unless the disk is known to have it** | Chosen. It needs no message, and no knowledge of other nodes |

The price is that named snapshots can fill a disk, and writes then wait. One user could have pinned 64 whole disks, so a user now gets no more once their desktop's take twice its disk.
That counts the schedule's too, since blocks are shared and have no one owner. An operator's rollback is never refused for space: it is what is wanted just after a guest has rewritten everything.

Deleting one must then work on a full disk. Freeing its space copied all that the others still needed out of its files before it removed any, and the old way out of that was to remove the whole album. It now goes in passes, each of which copies about as much as the earlier ones have freed.

Only the desktop's own site knows its lineage for sure. Elsewhere the last of every branch stays, which costs its difference from the standby.
A lineage forgets a branch after 32 forks, and a stray on it then counted as unknown, and was thinned. Only a known ancestor goes now.

The first test of the shortage passed with the old rule too, since the nodes fetched their copies again as soon as it gave them room. It now looks at what they dropped.

## Whose a snapshot is

The first fix compared generations for users. Three ways round it were left.

- The helpdesk, who may neither read a disk nor assign it, could roll a newcomer's desktop back to the leaver's time. That now needs an admin and `--other-user`.
- A snapshot from between the two users was nobody's, and had the leaver's files until the disk was wiped. It now bears the last user, who does not see it.
- `snapshot clone --user ann` gave the old Ann's files to the new one. Dropping `--user` would only have moved the mistake to `desktop assign`, which cannot know whose the files were.

A snapshot from before the first user also needs the flag, since a clone or an import is nobody's and has somebody's files.
A user's take of a name that a leaver had used was refused, which told them of it. Names are now unique only among what the taker may see. An operator who meets two is asked for the ID, since a guess could delete the wrong one.

## A later snapshot in a recovery

Booting the snapshot would need a second kind of floor under R3, and a snapshot has neither the tokens nor the deletion that a checkpoint carries. So the plans and the result name it, with the rollback that brings it back.
The first idea was the curator's survey for each desktop, which is 90,000 messages for 300 desktops and 300 nodes. Each node is asked once for all names instead.

## Witnesses

A checkpoint waits for witnesses because a recovery boots it and its tokens. A snapshot grants nothing and never boots by itself, and a restored disk begins a new branch whether or not the restore shows. So it waits for none, and `TestASnapshotThatARestoreHasUndoneOutlastsTheScheduleAndAShortage` has both kinds of restore.
A restored site did not learn of later snapshots elsewhere for up to twelve hours, so they stayed at one site. A node now asks for a survey when it hears of a new branch. One at a site with no standby hears of none, and still takes that long. An erasure reaches it only then, and not at all if the name has a new desktop by that time. A copy that is set aside has the same limit.

By the code, a rollback of a held twin would stop it, wait for the operator's choice, and then rewrite the disk that had just been chosen. It is now refused.

## Scrubbing

Reading each snapshot would read the shared blocks 35 times. A patrol walks the chain of maps instead, reads each block once, and carries the set of rotten pages along, so it also knows just which snapshots are damaged. Only those are fetched again.
It runs on the loop's clock, so the simulation covers it. It reads through the page cache, so a block that is cached is checked only once it has left.

## Backups

A backup opens a folder's files in the order of their names, and so an album's maps before its index. A map that was half written when it was opened could be named by the index that was opened next, and no name had changed meanwhile. The index is now opened first.

No stored cluster has snapshots yet, since its ledgers would pin protocol version 6, which may still change. The recorder now takes them, so the release's archive will. One album is stored by itself meanwhile.
