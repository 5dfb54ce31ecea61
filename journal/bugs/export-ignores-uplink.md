# An export ignores the uplink's schedule

**Found by** a reading of the manual's limits.

**How it shows.** With an uplink set to 1 Mbit/s, 8 MiB left the site in under a second. On a real link, an export takes its share from the moves that were granted it.

**Cause.** An export is a stream of the API, and asks neither site's scheduler for a rate.

**Not attempted.** The scheduler has no class for it, and a node does not know whether a client is at its site.

**Test.** `TestAnExportToAnotherSiteKeepsToTheUplinksRate` is expected to fail.
