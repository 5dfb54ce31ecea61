# A recovery after a restore of every site revived a revoked token

**Found by** the outside checker's `restore-many`, in two runs of two, while the other fixes for restores were being checked.

**How it showed.** A token was revoked after all three sites had been backed up. All were restored, and confirmed with `--restored`. One desktop had been on the move, so it was reported as lost. Once it was recovered, the token opened it.

**Cause.** A site suspends the tokens that its ledger lists. Those in a checkpoint are in no ledger, and nor were those of a desktop that was arriving counted.

**Fix.** The suspicion has the time of the restart, and `--restored` keeps that. A recovery treats each token from before it as the ledger's own were: suspended, let go or ended. An arriving desktop's tokens are suspended with the rest.

**Cost.** The times are of two sites' clocks. So a token that was issued just after the restore, by a clock that is behind, may end with a recovery.

**Tests.** `TestARecoveryAfterARestoreOfEverySiteRevivesNoToken` and `TestARestoredSiteDoubtsTheTokensOfADesktopThatWasArriving`.
