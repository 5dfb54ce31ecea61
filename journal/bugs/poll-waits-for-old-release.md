# During an upgrade of nine or more sites, a node's first question to an old site took 4 s

**Found by** the first run of ten sites mixed with bd0bd81.

**Cause.** A node polled any other whose version it had yet to hear, and bd0bd81 answers no poll. That took 3.75 s of the 4 that a site has, so over a WAN the call that followed could come too late, and a live site be named as unreachable.

**Fix.** A poll ends as soon as any node of its site is heard to speak the older version.

**Test.** `TestAPollEndsOnceItsSiteIsHeardToRunTheReleaseBefore`. `TestTenSitesAreUpgradedWhileUsersComeAndGo` logs each command's time.
