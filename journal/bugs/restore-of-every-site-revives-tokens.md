# A restore of all of several sites revived revoked tokens

**Found by** the check of [the assumptions](../assumptions.md).

**How it showed.** Two sites were backed up, a token was revoked, and both were put back with `node restore`. The token opened its desktop again.

**Cause.** Any other site's answer to a restarted site's review counted as remembering revocations, even if that site was restored too. Only a site that knew of no other suspended its tokens.

**Simpler rules that fall short.** These are from reading the code, and none was built. The place is `Enrol`, which forgets the `Unwitnessed` tokens at any site's last answer.

| Rule | Why not |
|---|---|
| Count no answer from a site that is in a review itself | Reviews end at different times. Site b ends its own on a's answer, and then answers a as if it had run on |
| Count no answer from a site that has a sign of a restore | The sign comes with a desktop's failover, which may be after the site has answered, or never. It also ends with the review |
| Count only a site that has run since before this one stopped | A site that restarted a little earlier, from its own backup, passes too |
| Suspend the tokens at every sign of a restore, whoever answers | It is safe and small, but every restore of one site, and every copy of its files, then shuts its users out until `site confirm`. Its `--restored` would end tokens that the others know to be good. A site with no desktop still has no sign |

**Fix.** The answer needs a lasting fact: that the site has forgotten nothing since the asker's backup (N11).

- The data folder has an imprint of its own, which `node restore` spoils, so a site with no desktop knows too. The ledger's census carries which voters have one that does not fit. The first join thus records the restore, before any node can answer another site.
- A restore that no answer makes good stays in the ledger as the site's last **gap**, with a random name. Each ledger has the others' on record, and so does each backup. An answer counts only if it names the gap that the asker has on record.
- If no answer counts, the site suspends its tokens, as an only site does. If its keys were put back too, so are operators' credentials. No site can be added meanwhile, since a new one would seem to have forgotten nothing.
- Nor does such a site pass its tokens on. The first version did, as records of users and to new desktops, so a site that had been confirmed took a token which only another had suspended.

My first design was the earlier lead: a flag that `site confirm` clears. It fails if b is confirmed, and a is then restored from the same old backup once more. `spec/gaps.pml` has that counterexample, and one for a site that records the others' gaps before its review has ended, which a power cut then launders.

**Cost.** If every site's folders are copied, or change owner, while all are stopped, each now needs `site confirm --not-restored`. A site learns another's gap only in a name sync, and takes no answer of protocol version 5. So one restored site may suspend its tokens needlessly, after an earlier restore of all or in an upgrade.

**What is left.** A backup of a ledger in protocol version 5 is covered by a second review as that is upgraded. That needs its nodes to start together, and leaves the tokens live between the two reviews.

**Tests.** `TestAnAnnouncedRestoreOfEverySiteRevivesNoToken` and the others of the simulation's `gaps_test.go`, and `TestARestoreOfEverySiteRevivesNoTokenAndNoCredential` on real nodes.
