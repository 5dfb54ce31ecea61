# A restore of all of several sites revives revoked tokens

**Found by** the check of [the assumptions](../assumptions.md). **Open.**

**How it shows.** Two sites are backed up, a token is revoked, and both are put back with `node restore`. The token opens its desktop again.

**Cause.** Any other site's answer to a restarted site's review counts as remembering revocations, even if that site was restored too. Only a site that knows of no other suspends its tokens.

**Why it is not a line's fix.** `node restore` marks desktops' folders, so a restored site that holds no copy of any desktop does not know that it was restored, and cannot say so in its answer. The mark would have to reach the ledger, and the answer would have to carry it.

**Simpler rules that fall short.** These are from reading the code, and none was built. The place is `Enrol`, which forgets the `Unwitnessed` tokens at any site's last answer.

| Rule | Why not |
|---|---|
| Count no answer from a site that is in a review itself | Reviews end at different times. Site b ends its own on a's answer, and then answers a as if it had run on |
| Count no answer from a site that has a sign of a restore | The sign comes with a desktop's failover, which may be after the site has answered, or never. It also ends with the review |
| Count only a site that has run since before this one stopped | A site that restarted a little earlier, from its own backup, passes too |
| Suspend the tokens at every sign of a restore, whoever answers | It is safe and small, but every restore of one site, and every copy of its files, then shuts its users out until `site confirm`. Its `--restored` would end tokens that the others know to be good. A site with no desktop still has no sign |

So the answer needs a lasting fact: that the site's revocations have come unbroken from before the asker's backup. `node restore` could mark the ledger's folder, the site could answer only once it has recorded that mark,
and an answer from a site without the mark, or `site confirm`, could clear it.

**Test.** `TestAnAnnouncedRestoreOfEverySiteRevivesNoToken`.
