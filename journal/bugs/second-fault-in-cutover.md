# One fault beside an ailing replica stretches a freeze

**Found by** the fix for [two-replica-freeze](two-replica-freeze.md), which recorded it as a limit.

**Status** open.

**How it shows.** READY does not wait for an ailing peer. If the other peer then fails, the source stays paused until the slow disk has synced.

**Cause.** The attempt lists three replicas, so it goes by M6 and M7, under which the ailing peer is then the only one that can end the freeze.

**Tried.** The keeper leaves an ailing peer out of an attempt from another site, which then goes by [the rules for a pair](../pairs.md). That is four lines in `accept`, keeps no move out of the site, and ends the freeze in this bug's test within 500 ms.
It is not in the product yet. Three tests in `unsealed_test.go` assert that such a peer is listed, and the random worlds and real clusters have not been run with it.
It does nothing inside a site, and its moves have only two replicas until the third is listed.

**Test.** `TestOneFaultBesideAnAilingReplicaStretchesNoFreeze`.
