# A deletion behind a cut leaves a newcomer the leaver's tokens

**Found by** a tester of the fixes.

**How it shows.** While two sites are cut apart, a user's only desktop is deleted at one, and a desktop is created for that name at the other. After the cut, the leaver's token still reads the new desktop.

**Cause.** The creating site still has the old desktop as keeping the name, so it [takes the user to be the same](../user-generations.md). The other site's late answer only adds tokens.

**Fix.** None has been tried. The late answer could undo the guess.

**Test.** `TestADeletionBehindACutLeavesANewcomerNoEarlierToken` is expected to fail.
