# A forced ledger that later gave way had disowned live desktops

**Found by** a tester.

**How it showed.** After `site recover` on a node that was only cut off from its peers, other sites no longer found a desktop that the peers had created meanwhile, and the next power cut stopped it. It was a hole between two fixes.

**Cause.** The lone forced ledger compared itself with the other sites at once, and told them that the desktop was lost, in an epoch that the real ledger would never reach.

**Fix.** A forced ledger asks no other site until a second node has joined it, after which it cannot give way.

**Cost.** A site that is recovered on one node lists its forgotten desktops only once it has a second. Its alarm says so; at first it blamed the other sites, and suggested declaring them lost.

**Test.** `TestAForcedLedgerThatMayGiveWayDisownsNoDesktop`.
