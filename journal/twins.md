# Keeping both twins

**The problem.** Two restores can leave one desktop at two sites. Protocol version 5 guessed which was stale: first by the histories of moves, then by which had passed its review, then by when each was last used. Each guess was made to mend the one before, and five bugs were still open. In three the wrong disk was set aside, and in one both copies ran.

**What no guess can know.** Each disk may have writes that the other lacks, and a ledger hears of no write. Epochs rise with drains and failovers, and dates with a mere stop.

## Options

| Option | Verdict |
|---|---|
| A better date of use | Rejected. It is the fourth guess |
| Always ask | Rejected. After one ordinary restore, every desktop that has commuted since the backup would need a command, and calls through that site would find the held copy |
| Stop both, and ask | Rejected. Putting a backup back at one site would stop a user at another |
| **Hold the finder's copy. Give way to a proven descendant, and otherwise ask** | Chosen |

The proof was there already. A disk's [lineage](../internal/control/lineage/lineage.go) forks at every boot from copies that may be old, so two histories never share a tip. The held copy forks too, as its site starts, so the ledger keeps the branch on which it stood until it may be written.

A choice is one entry at the chosen site, and the other hears of it by asking. An order at the losing site was simpler, but two opposite orders would then set both disks aside.

## What went wrong on the way

- **A twin can slip between two answers.** It moves from a site that has yet to answer to one that has, and neither says that it has the desktop. No list had this, and asking again after a cutover does not catch it. The leader now notes where each answer places each resident, and asks any site that had not come so far. Following every old forwarding record instead would make each power cut wait for silent sites.
- **The model found that ancestry and a choice can cross.** Ancestry can become provable late, once a failover has read the disk. A copy that was chosen then gave way to one that was giving way to it. So the question waits for that failover, and nothing but a choice decides after it.
- **The held copy's epochs are lifted by 2^20,** so searches found it first, and users could not reach the copy that ran. It now answers with the other's place.
- **Erasing the unwanted twin** would have set the wanted one aside, by the rule for an erasure elsewhere. That one is now stopped for an operator to start, and a held twin cannot be erased.

## Numbers

`TestRandomRestoresOfSeveralSitesLeaveOneUsableCopyAndDisplaceNoWork` takes 16 random steps among three sites: work, moves, restores of any sites to any earlier step beside moves and cuts, and choices. It keeps its own list of the work on each disk.

Its first form passed 1,200 seeds, and proved little: with the old rule planted, by which a later epoch is enough, only 1 seed of 120 failed. Backups were rare, and seldom of the desktop's own site. With a backup after each step, 21 of 120 fail on that rule.
That form also found an older bug, in 1 seed of 480. A site went back to a backup that had the desktop as lost, while the registrar placed it there. Nobody told the registrar, which then granted no claim. The site now accounts for such a desktop again.

An ordinary restore costs one more round trip for each desktop that has left. After a double restore each twin needs one command, and the winner waits 2.1 s for the loser's lease.

## What is left

- `site recover` still sets aside a desktop that another site has in a later epoch. Its plan says so beforehand.
- A ledger in protocol version 5 decides by its old rules until its last node is upgraded, though no new node sends it a date or a move to go by.

## Both copies can be held

The first site's test on real nodes failed once, at idle priority, with both sites saying that neither copy could be used. The logs do not show the order of the entries, so the cause is from reading, and from a script that forces it.
A site whose own copy is not held asks the twin's site, which records the twin and asks back. If the first site's ledger is slower to commit its hold than the second's is to commit that record, each hears that the other is not held, and both hold.

That loses nothing, and the operator has to choose in either case. The cost is that the good copy stands still until then. N6 and the manual now say so, and the test takes that outcome, in which the chosen copy goes on a lease later.
With every confrontation made to hold, the test passed 6 of 6 runs by that path. `TestTwinsThatFindEachOtherAtOnceAreBothHeldUntilAnOperatorChooses` forces the order in the simulation.

Not tried: the asked site could record the twin only once the asker has confirmed it, which is the entry that holds the asker's copy. That would close this window, but not the one of two reviews that end together.
It would also have to spare a desktop that only shares the name, which is never confirmed.
