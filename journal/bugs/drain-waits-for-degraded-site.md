# One dead node at another site held up a site's drain

**Found by** a tester, in the fix of [two-replica-freeze](two-replica-freeze.md).

**How it showed.** A drain sent some desktops to a site with a node down. They waited there for a third replica, and were never tried at a site that was well.

**Cause.** That wait was passed off as an operator's pause, which has no limit.

**Fix.** It has its own mark. A drain's move is refused at once, so that the next site is tried, a user's after a minute, and an operator's after ten.
A move whose attempts never come to a pause, for whatever reason, is refused after 600 of them.

Such a site [now takes moves](../pairs.md), but a drain still passes it over until it has tried the others.

**Cost.** None.

**Test.** `TestASitesDrainPassesOverASiteWithADeadNode` in lab/e2e, and policy/shortfall_test.go.
