# One desktop that could not converge held up the drain of a slow port

**Found by** a tester, in the fix of [slow-port-never-drained](slow-port-never-drained.md).

**How it showed.** An idle desktop that could have left in 12 s was not tried in 300 s.

**Cause.** A host's places went by name, and a slow port has only one.

**Fix.** They go first to desktops that have not been tried, and then to the one whose last try ended longest ago.

**Cost.** An idle desktop still waits for one try of each busy one that comes before it by name.

**Test.** `TestADesktopWhoseMoveHasFailedGivesItsPlaceToOneThatHasHadNone` in the ledger.
