# `node export` of a large sparse disk did not end

**Found by** a tester of the operator's tools.

**How it showed.** On a disk of 15 TiB that held a few MiB, it had not ended after 45 s.

**Cause.** It read every block, also those that neither the overlay nor a layer holds.

**Fix.** It goes from one held block to the next. Where a layer's index is damaged it still tries each.

**Cost.** None.

**Test.** `TestAnExportPassesOverHoles`.
