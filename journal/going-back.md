# One way for a site to go back

## The problem

A ledger had five ways to learn that it might be old, and each did its own part of the work.

| Evidence | Voided saves | Kept deleted desktops | Protected former copies, fenced keepers | Doubted off-site copies |
|---|---|---|---|---|
| Another site's sighting, or a replica that is ahead (`lift`) | Unless a cutover was open, or the ledger had been forced | Yes | Unless the ledger had been forced | No |
| `site recover` (`Restart`) | No | Yes | No | No |
| Files that are copies, or an announced restore (`distrust`) | No | Yes | No | No |
| A witness's unknown serial | No | Yes | No | No |
| A later checkpoint | No | No | No | No |

So saved memory [woke twice](bugs/restored-sleeper-wakes-twice.md), [also after a recovery](bugs/site-recover-wakes-void-save.md), and other sites [counted copies that were gone](bugs/offsite-list-shows-lost-copies.md).

## What was chosen

`goBack` in control/ledger/relapse.go does all of that (N13). It is not left to each entrance to call it: after every entry the ledger asks whether its review is discredited, so a new kind of evidence that sets that flag is covered. The older functions stay, since old logs must replay.
A test classes every field of `ledger.Desktop`, and plays nine kinds of evidence against one expected outcome.

A save whose desktop is in a cutover cannot be given up then, since the cutover may end as moved. It is marked, and the mark takes effect as the attempt closes.

## Options

**Which evidence is enough to give up memory?** [without-proof](without-proof.md) has a site destroy nothing on a mere sign, since a change of owner or volume looks the same. Keeping saves until an operator confirms would need a new waiting state for each sleeper, and a site among others is never asked to confirm. A restart of the whole site has ended every running desktop's memory anyway. So a sign is enough, and a site that is moved to new volumes all at once reboots its sleepers too.

**Does every `site recover` count?** No. With most voters left, and none blank or restored, every committed entry is on one of them. That is the everyday case of a node that stays off after a power cut, and sleepers keep their memory. The plan says which it is.

**When do others stop counting a site's copies?** The testers proposed: whenever it begins a review. But that is every power cut, after which each copy there would count as none until its host had been given the link again. The site knows when it has gone back, so it says so, through the outbox until each site confirms. An extra round of the review would have carried it with no new message, but evidence can come in the last answer, and that round would hold every desktop for longer.

**Why not reuse the news of an eviction?** A host passes a site that evicts over for an hour, and would send whole disks elsewhere. After a restore, most of each disk is still there. So the record says `Unconfirmed`, and the host goes back to the same site, at the pace of first copies.

## What is left

A ledger in version 6 does none of this. There, `node restore --in-place` removes the folder of saves, and a site is told of another's restore once it has been upgraded.
