# A standby was given up because its desktop's site answered

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a site keeps its quorum and loses a desktop's replicas. A search still finds the desktop, so another site may give up its standby for room.

**Cause.** Any answer from the owning site counted as the desktop being safe.

**Fix.** The answer says whether a host that is up has begun the desktop's epoch. Without one, or for another desktop of the name, the standby gives up only its memory.

**Cost.** One more field in the answer to a search.

**Test.** `TestASearchSaysWhenADesktopHasNoHost` in the simulation, and `TestAStandbyIsNotGivenUpWhileItsDesktopHasNoHost` on real nodes.
