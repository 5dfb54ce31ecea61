# A desktop that lost every replica could not boot its checkpoint

**Found by** a tester.

**How it showed.** Three nodes of a site of five were lost. After `site recover`, the desktops that had all their replicas there stayed `recovering`. The alarm advised `site recover`, which did nothing, and `desktop recover` refused, since no site was lost.

**Cause.** Only a lost site, or a ledger that had forgotten a desktop, made a standby recoverable.

**Fix.** `site recover` announces a desktop whose replicas are all locked out in the same way as one that was forgotten, and the alarm names both commands. While the replicas are only silent, the alarm and the plan name `site declare-lost` first.
It waits for a review, because the news is in a much higher epoch and would hide the real desktop if this were a stale copy. It erases nothing, and a damaged copy that is aside stays there.

**Cost.** A new ledger command. Three nodes that come back with empty disks are not locked out, so there the checkpoint is set aside for `node export`, as before.

**Test.** `TestADesktopThatLosesEveryReplicaBootsItsCheckpoint` and `TestADesktopIsDisownedOnlyWithNoReplicaLeftAndNoReview`.
