# A revoked token works on at a site that is cut off

**Found by** a review of 044f7a6, from what the manual admitted.

**How it showed.** `token revoke` ended with code 4, and the token opened its desktop until that site heard, or the token expired.

**Cause.** A site let users in by its own ledger alone.

**Fix.** It lets them in only under [the lease between sites](../site-lease.md) (R13). Every site that records a revocation tells those that were silent, or [all if it heard late](relayed-revocation-not-owed.md), so one that hears from most sites is told of any that most have. Desktops with no standby run on, and connections wait.

**Cost.** A site that hears nothing behaves alike whether or not a token has been revoked, so it can refuse one only by refusing all. After 51 to 60 s of a cut, or of the other site's outage in a cluster of two, every user waits, under an alarm, until an admin runs `site recover`.

**Operators** were still obeyed until release 7, with the reason that one of them must be able to end that wait. That covers only `site recover`. A node now refuses whatever else is an admin's, and rollbacks, once it has not compared its roster with half of the sites for two minutes. A file in `run_dir` answers for one credential in one cut. [operators-in-a-cut](../operators-in-a-cut.md) has the options and the cost.

**What is left.** A revoked operator has those two minutes, and keeps a connection that is already open until the site hears. A revocation that only a minority has recorded does not bind the majority, and sites of 044f7a6 are not waited for. `TestARosterIsNotRecentAMinuteIntoACut` shows the two minutes.

**Tests.** `TestARevokedTokenStopsWorkingAtASiteThatIsCutOff` and `TestASiteThatIsAddedAndHasYetToAnswerShutsNoUserOut`. For operators, `TestASiteThatHearsNoOtherObeysNoRevokedAdmin`, `TestOnlyTheseOrdersAreTakenInALongCut` and `TestARosterIsRecentOnlyWhileHalfOfTheSitesHaveShownTheirs`.
