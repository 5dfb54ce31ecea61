# An only site's backup from before the upgrade revived revoked tokens

**Found by** a tester of the fixes to names.

**How it showed.** A backup of 044f7a6 was restored under the new release, and a token that had been revoked since opened its desktop.

**Cause.** The ledger was in protocol version 4 as it restarted, so it [noted no tokens](only-site-restore-revives-tokens.md).

**Fix.** It also notes them as it reaches version 5. That takes all its nodes. Until then each upgraded daemon notes them in memory, and proposes a plain revocation when the copies are found, which the older nodes can follow.
A restore that was over before any node was upgraded ends nothing.

**Cost.** As for any restore of an only site, every user needs a new token. So they do if all data folders are moved as part of the upgrade.

**Test.** `TestARestoreFromBeforeAnUpgradeEndsTheOnlySitesTokens`, `TestALateNodeRevivesNoTokenFromBeforeAnUpgrade` and `TestAnOnlySiteWithANodeBehindRevivesNoToken`.
