# Deleting, restoring and erasing

Deletion was one ledger entry that gave up the replicas and told the standbys' sites. Nothing could be undone, and nothing recorded whether a copy had really gone.
Reading the code for this turned up three ways in which one did not:

- The sites still to be told were a field of the name's record. Using the name again replaced the record, so a site that was cut off kept its standby. A ledger test on the old code showed the list lose that site.
- The layer of an imported disk waited for collection: a day, restarted with the daemon, and for ever while any site was silent.
- A node that had been asked to stock a layer went on asking for it, so it could fetch one back from a node that had yet to remove it.

## What a restorable desktop is

| Option | For | Against |
|---|---|---|
| Nodes move the folder to a bin, and the ledger forgets it | Small | Nothing repairs it. A week is long enough to lose or remove all three nodes. |
| A fifth `Presence` | Hidden from every listing for free | Failover, repair, drains, cutover, `Needed` and the registrars each test for `Resident`, and each would need a second case. One that is missed loses a disk, silently. |
| A stopped resident with a mark in its history | All of those work unchanged, and the mark travels with a drain | Each listing and order must leave it out. One that is missed shows a deleted desktop, which is seen and harmless. |

Only the third was built, for the way that it fails. Orders go through `editInUse`, and the API's calls through `view`, so it took two checks and the listings.

**The name stays taken.** Freeing it at deletion would need records keyed by ID, and a rename on restore. Letting `create` erase the old desktop would have a bulk file
that still lists a leaver destroy their disk. So both refuse, and say how to erase.

**Tokens end at deletion.** They could have come back with the desktop. But `token list` and `token revoke` go by the desktops in use, so a leaver's token would be invisible
until a restore for their manager revived it. A restore takes the user's live tokens from their other desktops, as `assign` does.
At first `connect` then told the user that their token had been revoked, since the host found a stranger's token on a resident. An existing test caught that.

**Two clocks.** Expiry is the one place where a clock destroys data. If the leader decided, one node that starts in the wrong year would erase a site's every deleted desktop. Each node now votes by its own,
and the second vote ends the desktop.

That was half of it, as simulated clocks showed. A host that was four weeks behind deleted with a date already past, and the two good clocks erased the disk at once.
And votes never lapsed, so two clocks that were ahead on different days added up. Now a second node checks the date, and the later of the two stands; and a node takes its vote back
when its clock returns. Counting on each daemon's monotonic clock would need no date, but a daemon that restarts weekly would never finish. The price is that a clock that is ahead keeps a disk too long, which can be seen and mended.

**Orders name an epoch.** A daemon offers a command until its ledger takes it, long after its caller has given up. On real nodes: a host took `delete --keep 0` in the last second of its lease
and stood still; the operator repeated that elsewhere and made a new desktop of the name; the host came back, and erased the new one. The desktop's ID would have closed that,
but not a late erasure after a restore. So these orders carry the epoch that their node saw, and a deletion, a new date and a restore each take a new one.
The same test with a stop, a pin, an assignment and a move then failed on all four: the new desktop was stopped, pinned, moved, and given to the old one's intended user.
An epoch would be wrong for these, since a reboot or a failover takes a new one and should not cancel them. So every order for a desktop also carries its ID, once, beside its event
in the entry. An entry from before that has none, and applies as it did. A late order still reaches the desktop that it was meant for, even after a later order.

**A purge is a verdict.** A source that never heard its verdict held the paused desktop while a third site erased it. `declare-lost` then found it running nowhere, and resumed it.
A deletion elsewhere in a later epoch proves the move, so the source now closes its attempt on that.

## Knowing that the copies are gone

Asking each node what it holds cannot list the node that matters, which is the one that does not answer. So the ledger keeps an erasure for each desktop ID, apart from the name's record,
with the nodes and sites that have not confirmed. A node confirms after it has removed the replica, the memory and the layer, and synced their folders. A site confirms once all its nodes have.

The present replicas are not enough: a node that was replaced while it was off still has its copy. Each record remembers its former holders, which costs no entry until the deletion.
Having every node confirm every discarded standby would have made that list exact, for three entries each time.

Three first designs were dropped on paper:

- A flag on the sighting, so that the existing notice would drop the standby. A site can learn a later epoch from a muster or as a registrar, and would then confirm a deletion that it had never acted on.
  `Purge` is a command of its own, and leaves an epoch below which no late copy is taken.
- Forgetting the standbys' sites once they are asked. A drain can take the desktop to a site that knows nothing of that debt, and the drained site may be retired.
  They are asked again at the end, so a site that is cut off only then is listed although it has nothing.
- Erasing the private layer with the standbys. Straight after a move, the destination's host may have the only other copy. It goes at the end, unless collection has taken it first.

Unlinking a layer leaves its blocks to any open image until the garbage collector closes that, so erasure truncates it first.

## Tests

The simulation fails if a desktop ends before its time without an order, if a restored disk lacks an acknowledged write, or if a node has a folder of an ended desktop that no ledger lists.
It passed 5,000 seeds of `TestSeeds`, whose orders now include these, and 5,000 of `TestDeletionsInAStormLoseNoDiskAndLeaveNoCopy`. The first 300 of the latter gave ten failures, none of them the product's:
in eight the model of a receiver kept a spare process, and in two the judge did not expect a deletion and an erasure in one entry.
The judge also took any erasure ever ordered for a name, even a refused one, as the reason for any later end. It now takes only one that is still unanswered.

| Planted bug | Caught by | Storms, of 300 |
|---|---|---|
| Other sites are not asked at the end | Scripts | 158 |
| Expiry ignores the time | Scripts, and a ledger test | 102 |
| The removal is not synced | Storms alone | 29 |
| A copy that is wanted again is erased | Storms alone | 14 |
| Former holders are forgotten | A script, and a ledger test | 1 |
| A site answers before its nodes | A script | 0 |
| A drain leaves a standby | A script | 0 |
| A late copy is taken after the purge | A ledger test | 0 |
| A node confirms once its replica has gone | Real nodes alone, since the simulation has no layers | 0 |

The tests on real nodes write random blocks to a layer and to an overlay, see that they can find them in the nodes' files, and search every file again afterwards.

Seed 16598 of 100,000 found what those runs had not. A source whose cutover was in doubt answered that its desktop had not been deleted, while the destination already owned it and had deleted it.
Nothing was lost, but the answer was wrong. While an attempt is open a site cannot know, so it now gives no answer about a deletion or a restoration.

## Left out

Files are unlinked and not overwritten, which on flash and on copy-on-write file systems would promise more than it does. If the site that deleted a desktop is declared lost, its erasures are lost with it.

## Erasure's corner cases

When it expires, its name is freed, and every copy is erased: replicas, standbys, snapshots and its private layer. That layer stays at any site where another desktop or an image uses an identical one.
If such an image was pushed from there, its erasure waits while another site lacks it or does not answer.

A node that starts on a restored data folder erases the desktops that have been erased since, with their private layers. A layer that was erased before protocol version 3, or is not among its site's last 4,096, is left to [collection](../docs/images.md#collection).

## A deleted desktop's state and expiry, in full

These passages were taken from the manual for release 6.

- Other commands do not list it, and refuse it with exit code 3. To export its disk, restore it first.
- It keeps its name. To use the name again, erase it. Nothing that creates a desktop erases another.
- It takes disk and no memory. It keeps three replicas, which are repaired as usual, and its layers.
- Drains move it and count it like a stopped desktop. If it is pinned, a site's drain waits until it is erased, or restored and unpinned.
- No token opens it. After a restore, the tokens that open its user's other desktops open it too. If there are none, give it back with `desktop assign` or a new token.
- If it was its user's last, their tokens open their next only with [`--same-user`](../docs/users.md#tokens). If they have left, also run `user remove`.

A deleted desktop expires only when two nodes of its site agree that the date has come, and their monotonic clocks have counted its whole time. So no setting of the date erases it early.
Time in which its whole site is down does not count, nor does up to an hour before that or before a move. After that, it expires only once its name's registrars have [answered](../docs/data-folders.md#after-a-whole-site-has-restarted). If one is lost first, or the cluster has no other site, it is kept under an alarm until you decide.
Its name is then freed, and every copy is erased: replicas, standbys, snapshots, old copies on nodes that were replaced while they were away, and its private layer. That layer stays at any site where another desktop or an image uses an identical one, and is left to collection where a replaced image did.

The loss of a site would undo a deletion that no other site has recorded, since `desktop recover` could boot a checkpoint. So once a desktop has a standby or an off-site copy, as nearly all do, `delete` and `erase` are refused unless a standby's site or a registrar of its name answers. A site that `site recover` has left with one node tells no other until it has a second.

A node or a site that is out of reach erases its copies when it returns, even if the name has a new desktop by then. Until a node has synced their removal,
`desktop deleted` lists it, and after a minute `status` has an alarm. The list has every place that has ever held a copy and has not answered.
The event `desktop.erased` says that none is left.
