# The report blamed an idle link for refusals

**Found by** the review of cf2d4c0.

**How it showed.** A drained site refused 30 moves at once. Some counted as made late by its link, which "needed at least 0.0 Mbit/s".

**Cause.** Refusals count as late, and any late move that had queued for longer than it sent was blamed on that queue, even for 12 ms against 6.

**Fix.** A refused or failed move counts against a link only if it could not converge. No needed capacity is then given, since what it sent says nothing of that.

**Cost.** A move that queued until it was overdue, and was then refused for another reason, is blamed on no link.

**Test.** `TestALinkIsBlamedOnlyForRefusalsThatItCaused`.
