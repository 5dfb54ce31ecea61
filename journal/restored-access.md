# Who may get in while a site cannot tell a restore from a power cut

**The problem.** A restored ledger lists tokens that have been revoked since, and desktops' former users. Other sites handed those orders back, but until they did, the tokens worked, and at a site that was cut off that was for good. The manual admitted it.
Reading for the fix found three more cases of the kind:

- A site's revocations came a second after its answer to the review, and 128 a second from then on. So waiting for the answer would not have been enough.
- A restore undid a deletion's end of all tokens, and no answer put that right.
- A backup that has the nodes' keys has the roster, and so operators' revoked credentials.

**Whose word to wait for.** The site cannot tell a restore from a power cut, so whatever it waits for, it waits for after every power cut.

| Users wait for | Closes | Users kept out after a power cut, with one of 99 other sites silent |
|---|---|---|
| Nobody, as before | Nothing | None |
| Every site, as moves do | Everything that any site has heard | All, and at 100 sites some site is always silent |
| Any one site | Revocations, but not changes of user, which few sites are told of | None |
| Both registrars of the desktop's name | Everything that either has heard | 2% |
| **Either registrar** | Everything that both have heard | 0.02%: the silent site is one registrar, and this site is the other |

The shares are from the ranking of names, not from a run. `spec/review.pml` finds the leak in the first and third rows, and in revocations that follow the answer.
Either registrar leaks only if the one that answers first had missed the order, for which `status` had an alarm, and only until the other answers.

Revocations are now read with the roll, page by page, and the asker records only those that it lacks. That also ends the entry that every other site wrote to owe them all again. A version 3 site still sends them afterwards.

**What it costs.** After a power cut that takes the WAN too, users wait for it or for an operator. With the WAN up they wait for one roll, which is read while their desktops wait to boot. In the simulation, with four sites 80 ms apart and a roll of one page, the way was open 2.0 to 2.5 s before the boot in each of 40 seeds. Each further 128 names or revocations take a round trip and an entry, and that has not been measured at scale.
`--not-restored` lets them in, but is refused once the ledger is known to be old, as after `site recover`. A site that is cut off and recovered would then have had no way to let anyone in, so a token that is issued during the review works at once.

**Operators.** Refusing every credential would lock out the person who has to say that it was a power cut, just when the WAN is down. So a node refuses only the calls that open a desktop or let someone in, until it has pulled the roster from any node of another site. It tries that when such a call comes, so nothing runs in the background.
A revoked admin can still say `--not-restored`, in the history and under their own name. That is refused where the replicas' files are copies, which covers a restore by files but not a snapshot of whole disks. A node that was expelled since the backup is believed too, until any other site's node is heard. Closing these needs proof that the operator is at the machine, which has not been built.

**What has no fix.** If every site that knew of an order is restored, as in a cluster of one, nothing remembers it.

**Tests.** `TestARestoredSiteNeverLetsAnEndedTokenIn` and `TestAfterAPowerCutAUserWaitsForOneRegistrarOrAnOperator` in the simulation, and `TestASiteThatIsRestoredWithItsKeysOpensNothingToThoseWhoWereRevoked` on real nodes.
