# Whoever vouches for a restart must have outlived it

## The problem

[Witnesses](witnesses.md) and [logbooks](logbooks.md) let a restarted site go on without everybody's answer. Three bugs came from taking the word of somebody who could not know:

- [a witness that had been restored too](bugs/restored-site-runs-stale-copy.md);
- [witnesses that had never been told of a checkpoint](bugs/site-restore-goes-back.md);
- [a listener that had stopped before the disks did](bugs/late-listener-boots-old-disks.md).

Meanwhile ordinary power cuts waited for an operator: with one of three sites silent, with a move to a silent site pending, and with one node that stayed off. Both lists concern the same waits, so they were settled together.

One answer to both was turned down first. If restores are [announced](assumptions.md), an unannounced restart is a power cut, and nothing need wait. But a forgotten announcement would then run desktops twice, and snapshots are put back on bad days.

## Witnesses that restarted

| Option | Why not |
|---|---|
| The witness marks its serials as stale when it restarts, until it is sent one again | A message from before its restore may arrive afterwards, and a site that is itself in doubt may send an old serial. Each needs a further rule |
| **The asking site remembers each witness's era** | Chosen. A witness that answers in the era which a backup has on record has lost nothing since that backup. A late message can only record an old era, which counts as silence |

The model fails if a restarted witness counts, and if a ledger that may be old records eras: a second power cut would then launder the restore.
A site learns a new era from that witness's own review, and from the answers to the serial that follows each of its own.

The cost is that after a power cut of most sites, each waits for all, where five of seven once did. A site that is still in protocol version 5 has no eras, and waits for all too.

## Checkpoints

Waiting for the standbys' sites would make any silent site hold some desktops at every other. A serial before the disk is read is too early, which the model shows. So the blocks go at once, and only the checkpoint's record waits, with the link given up meanwhile.
Nodes ask on the second, so a site issues one or two serials a second however many checkpoints it makes. A disk that has not changed needs none. A checkpoint is about half a second later, and none is made while too few witnesses answer.

## Listeners

A failover waits for every node of its own site. Sparing one that the ledger has as long gone was considered. But the ledger may have gone back with the disks, and that is the kind of guess which bred the bug.
The far listeners were the next two sites by name, so a power cut could wait for those although its witnesses had answered. They are now the witnesses, and the same number will do.

## The waits

| After a power cut | Outcome |
|---|---|
| A move to a silent site is pending | Ended. A move had its serial at the request, so a backup could hold one that needed no other. Each attempt now has its own, which travels beside PREPARE. Only an open attempt waits for its destination |
| One of three sites is silent, and was before | Ended. After 7.5 s the other becomes the only witness |
| One of three sites falls silent at the same time | Stays. A desktop must be able to move to C while B is down, and B cannot tell that from a power cut. Only a change that B has confirmed beforehand rules it out |
| No other site answers | Stays. Nothing tells it from a restore |
| One node of three stays off, while other sites answer | Stays, see below |

On real daemons, with the power off for 20 s and one run each on shared cores, users were out for 23 s with a move pending to a silent site, and for 23 s beside a silent third site, whether two nodes restarted or all three. Before, they were out until that site returned.

**The only witness** costs no message. I first had each leader hail the others every 2 s, on the wrong guess that nothing else was regular. That took an idle link from about 70 to 156 bytes a second for each standby, and a test refused it. The renewals of leases come every 5 s, and serve as well.
If the witness falls silent before the third site is back, moves wait for it or for an operator, and nothing stops.
The model fails without the rule that only a later serial ends the arrangement, which my first design lacked: the rule that existed looked at the set of sites, and that does not change.

**The node that stays off.** Let A and B return, and C not. A write may be on A and C alone, since B is often a few milliseconds behind, and A's disk is allowed to have gone back. Other sites cannot rule that out.
They hear from A once a second at best, and a disk whose cache lies loses just the last second, in just such a power cut. To know more they would have to hear of each write before it is acknowledged. `spec/absent.pml` has the counterexample, and the same holds for the ledger's entries.

## One step, for a helpdesk

A power cut with no WAN and a dead node took two commands and an admin: `site recover`, which may give up data, and then `--not-restored`. But every one of these waits has the same cause, that a disk may have gone back. So that one word now ends them all.
It restarts the ledger only with a majority of voters that have their logs, and frees a failover only with two replicas that show no damage (Q3). It then loses nothing unless it is false, so a helpdesk may give it. A lease that has merely run out still takes an admin.

A leave for each stuck failover, as `site recover` gives, was not used. It would also have accepted damaged disks, and a failover that is run again a few seconds later would have needed a second command. The word covers the daemons that had joined when it was given, and no later reboot.

My first version of Q3 counted every replica that had been read, while the host is chosen among those that are still up. A random seed lost a write in plain operation: the newer of two replicas answered, its disk filled, and the older one was chosen. The quorum must be the very set that the host is chosen from.
