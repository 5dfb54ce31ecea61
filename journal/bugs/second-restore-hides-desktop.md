# After a second restore, two sites each place a desktop at the other

**Found by** a tester of the fixes, from a lead of a tester of the operator's tools.

**Status** open, with no test yet.

**How it shows.** Sites a and b are restored to before moves that ended at b, and then a alone to after them. The desktop runs nowhere, is not listed, has no alarm, and cannot be recovered until b has had a power cut.

**Cause,** from reading. A site disowns a desktop only in a review of its own, and b holds none.

**A fix to try.** Have b review it when its answer to a's review shows that it lacks the desktop.
