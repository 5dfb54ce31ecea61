# One fault beside an ailing replica stretched a freeze

**Found by** the fix for [two-replica-freeze](two-replica-freeze.md), which recorded it as a limit.

**Status** open only for a move inside a site off a host that is drained or ailing.

**How it showed.** READY did not wait for an ailing peer. If the other peer then failed, the source stayed paused until the slow disk had synced.

**Cause.** The attempt listed three replicas, so it went by M6 and M7, under which the ailing peer was then the only one that could end the freeze.

**Fix.** A move from another site leaves an ailing peer out, and so goes by [the rules for a pair](../pairs.md), which end the freeze whatever its replicas do. A move inside a site waits until its third replica is well or replaced. READY waits for every listed peer, also one that has begun to ail since.
All these are runs that the model already has.

**Rejected.** Refusing every move beside an ailing replica would let one slow disk shut a site. Listing the ailing peer whenever it seals in time would trust a disk that is slow only now and then.

**What is left.** A move that relieves its host still goes ahead with two sound replicas. The ailing one is usually that host, so waiting would end in a reboot. The rules for a pair do not help, since they need a ledger outside the site.

**Cost.** A desktop that arrives beside an ailing node has two listed replicas until one more ledger entry. A move inside a site of three is refused if its third node ails for 10 minutes.

**Test.** `TestOneFaultBesideAnAilingReplicaStretchesNoFreeze`, `TestAPeerThatBeginsToAilDuringAnAttemptMustStillSeal` and `TestAMoveInsideASiteWaitsUntilItsThirdReplicaIsWell`. For what is left, `TestOneFaultBesideAnAilingReplicaStretchesNoFreezeOfADrain`.
