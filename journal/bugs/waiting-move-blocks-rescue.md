# A move that waited kept its desktop on a failing host

**Found by** a tester of the core.

**How it showed.** A desktop's move waited for a site that was paused or cut off. Its host's disk filled, and it rebooted.

**Cause.** A drain did nothing for a desktop that had a pending move.

**The fix.** An [urgent drain](../drain-before-reboot.md) supersedes any move that does not lead to an open node of the site, also that of a site's drain. Afterwards the ledger asks for the move again, in the same name, unless a pin, a deletion or a lost site would have ended it.

**Cost.** Whoever watches the first request sees `superseded`, with that reason. The second has a new ID.

**Tests.** `TestAMoveThatWaitsGivesWayToARescueAndThenGoesOn` and `TestAFullHostIsDrained`.
