# An alarm named lost desktops that were running

**Found by** the review of cf2d4c0.

**How it showed.** A site that missed `declare-lost` had last heard of some desktops at the lost site. They had moved on, so no command offered the decision that its alarm asked for.

**Cause.** Only the command corrected such records, once, at the sites that answered.

**Fix.** After each loss, a site asks the registrars about all its standbys until they have answered.

**Cost.** One question for each standby after a loss, and again after a daemon's restart.

**Test.** `TestAStandbysSiteFindsOutWhatBecameOfALostSitesDesktop` in the simulation.
