# A deletion behind a cut leaves a newcomer the leaver's tokens

**Found by** a tester of the fixes.

**How it shows.** While two sites are cut apart, a user's only desktop is deleted at one, and a desktop is created for that name at the other. After the cut, the leaver's token still reads the new desktop.

**Cause.** The creating site still has the old desktop as keeping the name, so it [takes the user to be the same](../user-generations.md). The other site's late answer only adds tokens.

**First fix.** The desktop recorded the guess, and became a newcomer's if each silent site denied it later. The leaver's token still worked until then, and a user whose old desktop was deleted just after they got the new one lost their tokens.

**Fix.** The order is [refused until the operator says who is meant](../user-generations.md#what-it-cannot-know).

**Cost.** A flag, to lend a desktop during an outage.

**Tests.** `TestALeaversTokenOpensNothingWhileTheCutLasts`, `TestTheSameUserOutlastsADeletionBehindACut` and, on real nodes, `TestANewUserBehindACutSharesNothingWithTheLastOfTheirName`.
