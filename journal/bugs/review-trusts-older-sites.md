# Sites of the last release answered a review in part

**Found by** a tester.

**How it showed.** A restored site kept running a desktop that had left, if the other sites ran the last release and it was no registrar of the name.

**Cause.** Such a site takes a review for a plain name sync, and lists only the names that the asker is a registrar of.

**Fix.** After that list the leader asks the site about each resident and each missing desktop, with the message of a search, which every release answers. So one site's stale sighting no longer disowns a desktop either.

**Cost.** A datagram each way for each desktop and site, until the cluster is upgraded.

**Test.** `TestARestoredSiteAsksSitesOfTheLastReleaseAboutEachDesktop` in the simulation.
