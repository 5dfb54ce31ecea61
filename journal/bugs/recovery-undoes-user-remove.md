# A recovery gave a removed user's desktop back to their name

**Found by** a tester of the fixes to names.

**How it showed.** `user remove` succeeded while the user's site was lost. The desktop was recovered as theirs, and a newcomer's token opened it.

**Cause.** The command saw no lost desktops, and nothing recorded a removal.

**Fix.** A removal begins the name's next [generation](../user-generations.md) at every site, so the recovery gives the desktop to nobody. A site in protocol version 4 records nothing, and the command then names such desktops and ends with code 4.

**Cost.** One more list for each removal.

**Test.** `TestARecoveredDesktopIsNotGivenToItsUsersNamesake`, `TestARecoveryKnowsTheGenerationOfALaterUser` and `TestAUserWithALostDesktopIsNotSaidToBeRemoved`.
