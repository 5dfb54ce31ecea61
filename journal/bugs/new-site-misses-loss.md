# A new site never heard of an earlier loss

**Found by** the review of cf2d4c0.

**How it showed.** A site was added after a lost one's nodes had been expelled, and one of its nodes joined late. A create there then took the name of a lost desktop that had a standby.

**Cause.** Its ledger was still in the first protocol version, which ignored the news, and the name sync that carried the news ended all the same.

**Fix.** The roster shows that such a site has no nodes left, so any word of its loss is taken, in any version. The name sync does not end before that is recorded.

**Cost.** None.

**Test.** `TestANewSiteHearsOfALossWhileOneOfItsNodesIsLate` in the simulation.
