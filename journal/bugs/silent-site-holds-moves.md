# One silent site held a restarted site's moves

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** After a power cut, no desktop left a site, and it granted no name, until every other site had answered.

**Cause.** Only a move's destination was sure to know of it.

**Fix.** [Witnesses](../witnesses.md), from four sites on. That page says why three cannot have them.

**Cost.** A move, a grant and an erasure take two more entries at their site and one at each witness. A grant waits a round trip, which for a move runs beside its first round. A site that reaches too few witnesses moves nothing until an operator says so.

**Test.** `TestAfterAPowerCutNothingWaitsForASilentSite`.
