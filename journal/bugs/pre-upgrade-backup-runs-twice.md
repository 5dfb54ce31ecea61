# A site restored from before its upgrade never reviewed its ledger

**Found by** a tester.

**How it showed.** A site was restored from the backup that had been taken before the upgrade. A desktop that had left since ran at both sites for good, and an erased one was back.

**Cause.** Only a ledger in version 3 began a review, and the restored one reached that version after its nodes had joined.

**Fix.** The entry that raises a ledger to version 3 begins one. A note of the restart could not be kept until then, since nodes of the last release would drop it from their snapshots.
The boot after the restore has already taken the epoch that the move took, so this review counts an equal epoch elsewhere as later. No two sites can rightly have one.

A copy that has left is then [given up on the evidence of its moves](twin-outlives-upgrade.md). The review holds nothing, since every upgrade would otherwise wait for a silent site.

**Cost.** One name sync for each site's upgrade.

**Test.** `TestALedgerIsReviewedAsItIsUpgraded`.
