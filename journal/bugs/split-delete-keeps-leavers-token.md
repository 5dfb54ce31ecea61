# A deletion behind a cut leaves a newcomer the leaver's tokens

**Found by** a tester of the fixes.

**How it shows.** While two sites are cut apart, a user's only desktop is deleted at one, and a desktop is created for that name at the other. After the cut, the leaver's token still reads the new desktop.

**Cause.** The creating site still has the old desktop as keeping the name, so it [takes the user to be the same](../user-generations.md). The other site's late answer only adds tokens.

**Fix.** The desktop records the guess, and the sites that it rests on. If each of those answers that it has no desktop which keeps the name, the desktop takes a newcomer's generation, and keeps only the tokens that were issued for it.
A desktop that is itself such a guess confirms nothing, [unless it rests on a lost site](guess-outlives-lost-site.md). `--same-user` makes no guess.

**Cost.** No clock is trusted to order the two commands. So a user whose old desktop is deleted behind the cut just after they got the new one needs a new token, or `desktop assign --same-user`. The event `desktop.closed` says so.

**What is left.** The leaver's token works until the silent site answers. Until then, a site that has deleted the desktop looks just like one that has only failed. Holding the tokens back would shut out every user who is lent a desktop while their site is down, and was not built. `user remove` at a site that answers ends the tokens at once.

**Test.** `TestADeletionBehindACutLeavesANewcomerNoEarlierToken`, `TestANewcomerKeepsATokenFromDuringTheCut` and `TestTheSameUserOutlastsADeletionBehindACut`. `TestALeaversTokenOpensNothingWhileTheCutLasts` is expected to fail.
