# A restored site took an expelled node's word on the roster

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** A site was restored with its roster, and the only node of another site that answered had been expelled since. Revoked operators could then open desktops.

**Cause.** One node's roster counted as a comparison.

**First fix.** It took most nodes of half of the other sites, among up to six, and ended as soon as those had answered. A second reader showed that sites which had been expelled whole could still win, by number or by speed, though the site that expelled them knew better.

**Fix.** Every site is asked. After a sign of a restore, most nodes of each must answer. After a mere power cut half of the sites will do, but only once the rest have had 2 s.

**Cost.** After a restore, one silent site keeps operators out until it is declared lost, or somebody [answers for a credential at the machine](restored-site-obeys-revoked-admin.md). It holds the site's desktops already. After a power cut, a silent site delays openings by 2 s, once.

**What is left.** If every other site of the restored roster has been expelled, nobody is left who knows, and nothing tells that from a restore with no expulsion. And a restore that leaves no sign passes for a power cut, so half of the sites will do if the rest are silent. `TestASiteThatMayHaveBeenExpelledWholeConfirmsNoRosterAfterAnUnannouncedRestore` shows that.

**Tests.** `TestASiteThatMayHaveBeenExpelledWholeConfirmsNoRoster`, `TestOneNodeThatMayHaveBeenExpelledConfirmsNoRoster` and `TestASlowerSiteIsHeardOutAfterAPowerCut`.
