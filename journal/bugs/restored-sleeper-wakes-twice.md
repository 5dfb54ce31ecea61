# Saved memory ran a second time after an announced restore

**Found by** a tester of release 6.

**How it showed.** A site's folders were snapshotted while a desktop slept. It woke, was used, and was stopped by force. After the snapshots were put back and announced, it woke with the old memory, and a session that had ended was back.

**Cause.** Saves were given up only on proof that entries were lost, and an announced restore counted as a mere sign.

**Fix.** Every kind of evidence leads to [one function](../going-back.md), which voids them (N13). `node restore --in-place` also removes the node's saves, as a backup leaves them out.

**Cost.** A site most of whose voters start together on copied files reboots its sleepers, even if the files were only moved.

**Tests.** `TestASaveThatHasBeenUsedDoesNotWakeAfterAnAnnouncedRestore`, `TestASiteGoesBackAlikeOnEveryKindOfEvidence` and `TestASleeperThatWasLeavingLosesItsSaveOnceItHasStayed`.
