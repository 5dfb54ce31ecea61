# A restore of all of several sites revives revoked tokens

**Found by** the check of [the assumptions](../assumptions.md). **Open.**

**How it shows.** Two sites are backed up, a token is revoked, and both are put back with `node restore`. The token opens its desktop again.

**Cause.** Any other site's answer to a restarted site's review counts as remembering revocations, even if that site was restored too. Only a site that knows of no other suspends its tokens.

**Why it is not a line's fix.** `node restore` marks desktops' folders, so a restored site that holds no copy of any desktop does not know that it was restored, and cannot say so in its answer. The mark would have to reach the ledger, and the answer would have to carry it.

**Test.** `TestAnAnnouncedRestoreOfEverySiteRevivesNoToken`.
