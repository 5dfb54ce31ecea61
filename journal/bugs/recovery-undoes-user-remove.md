# A recovery gives a removed user's desktop back to their name

**Found by** a tester of the fixes to names.

**How it showed.** `user remove` succeeded while the user's site was lost. The desktop was recovered as theirs, and a newcomer's token opened it.

**Cause.** The command saw no lost desktops, and nothing records a removal.

**Fix, in part.** It names the desktops that a recovery would give back, and ends with code 4, as for a silent site.

**Still open.** Until it is repeated, the recovered desktop has the name. If it was assigned after its checkpoint, that holds even when the newcomer came first, since `Handover` carries no generation.

**Test.** `TestAUserWithALostDesktopIsNotSaidToBeRemoved`. `TestARecoveryKnowsTheGenerationOfALaterUser` shows the missing generation.
