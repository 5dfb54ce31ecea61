# One guest could stop all its node's snapshots

**Found by** [the check of the promises](../promise-check-of-snapshots.md). No release had it.

**How it shows.** A guest's history fills a node to between 1 and 1¼ margins. No desktop there gets another snapshot until an operator frees space.

**Cause.** The node stopped taking at 1¼ and began thinning at 1, so that it would not fetch what it had just dropped. Between the two nothing changed.

**Fix.** Both happen at one margin. The node remembers the latest of each desktop that it had no room for, and fetches none up to that until there is more room than thinning left.

**Tests.** `TestTheScheduleGoesOnAboveTheMargin` and `TestANodeThatHasThinnedToItsMarginGoesOnWithNewSnapshots`, which failed before.
