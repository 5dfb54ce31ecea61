# A lost desktop kept a leaver's name for ever

**Found by** a tester of the operator's tools.

**How it showed.** A user's desktop was lost with its site, and had no standby. Its replacement was deleted when they left. Their token then opened a newcomer's desktop of the same user name, and a restore gave the newcomer their disk. No release had this.

**Cause.** Since [outage-makes-user-a-newcomer](outage-makes-user-a-newcomer.md), a desktop at a lost site keeps its user's name. One with no standby can be neither recovered nor discarded, so nothing ended that.

**Fix.** It counts as deleted with the next of the user's desktops that is deleted or taken away. That desktop's site, registrars and standbys record which sites had been lost by then (`Outlived`). One that has a standby keeps the name until it is discarded.
At first [not every standby did](loan-takes-recoverable-desktop-from-user.md).

**Cost.** A record for each such user, once a site has been lost. If the only standby's site is silent, a user who has given a loan back is taken for a newcomer.

**Still open.** If the lost desktop is never replaced, the next desktop for that name is taken for its replacement, unless `user remove` came first. The two cases are the same commands, so a fix must make operators give `--same-user` for every replacement.

**Tests.** `TestALostDesktopKeepsNoNameOnceItsReplacementHasGone`, `TestALostDesktopWithAStandbyKeepsItsNameBeyondALoan` and, for what is open, `TestALostDesktopThatIsNeverReplacedLeavesANewcomerNoToken`.
