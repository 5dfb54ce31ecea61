# A new daemon took an old lease for a renewal

**Found by** a tester of the core, at 0f1eaa5d. It was [an earlier bug](move-request-pauses-desktop.md) by another way.

**How it showed.** After a daemon's restart, a copy went to a site that granted no lease. The desktop stood still once the old lease ended.

**Cause.** A node took a lease that had grown for one that had just been renewed. Its two neighbours pass on figures that differ by seconds, since each hop takes 5% off, so the longer one looked like growth.

**Fix.** A neighbour says how long ago each lease was granted, and nothing is inferred.

**Cost.** One more figure for each site in a message on the LAN.

**Test.** `TestANewDaemonTakesNoOldLeaseForARenewal`. My first two versions asked for a move and passed without the fix, so it now asks the host for the standby directly.
