# After `site recover` at a site that was cut off, a desktop ran twice for good

**Found by** the review of cf2d4c0.

**How it showed.** The site booted a desktop that had moved away, 2^20 epochs higher. Both copies ran on once the link was back, and lists showed the stale one.

**Cause.** Other sites were asked once, during the command.

**Fix.** The ledger keeps the epoch that each resident had, and asks until every site has answered (N4). Meanwhile nothing about the copy reaches another site (N5), so moving or deleting it cannot harm the real one. See [reviewing-old-ledgers.md](../reviewing-old-ledgers.md).

**Cost.** A recovered site sends no desktop away while any site is silent and not declared lost.

**Test.** `TestAStaleTwinGivesWayAndWhatWasDoneToItReachesNobody`, and spec/review.pml.
