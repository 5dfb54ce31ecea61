# A lost desktop kept a leaver's name for ever

**Found by** a tester of the operator's tools.

**How it showed.** A user's desktop was lost with its site, and had no standby. Its replacement was deleted when they left. Their token then opened a newcomer's desktop of the same user name, and a restore gave the newcomer their disk. No release had this.

**Cause.** Since [outage-makes-user-a-newcomer](outage-makes-user-a-newcomer.md), a desktop at a lost site keeps its user's name. One with no standby can be neither recovered nor discarded, so nothing ended that.

**First fix.** It counted as deleted with the next of the user's desktops that was deleted or taken away, [unless it had a standby](loan-takes-recoverable-desktop-from-user.md). If it was never replaced, the next desktop for that name was still taken for its replacement.

**Fix.** A replacement and a newcomer's desktop are the same commands, so the order is [refused until the operator says which](../user-generations.md#what-it-cannot-know).

**Cost.** A flag for each replacement, until that user is removed.

**Tests.** `TestALostDesktopLeavesItsNameInDoubtWheneverNoOtherKeepsIt` and `TestALostDesktopThatIsNeverReplacedLeavesANewcomerNoToken`.
