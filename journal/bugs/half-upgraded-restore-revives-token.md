# A restore of a half-upgraded site revived a revoked token

**Found by** a tester of 044f7a6.

**How it showed.** Two of a site's three nodes ran bd0bd81. After a restore, a revoked token opened its desktop.

**Cause.** Nodes of protocol version 3 do not wait for a registrar, and others took their word.

**Fix.** None of its own. This release does not work with version 3, and nodes of version 4 do wait. The same steps with 044f7a6 as the older release keep the token out.

**Cost.** None.

**Test.** `TestARestoredSiteNeverLetsAnEndedTokenIn` has the wait.
