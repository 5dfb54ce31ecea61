# An only site revived tokens if its backup had a second site

**Found by** a tester of restores.

**How it showed.** A site was backed up, a token was revoked, and the only other site was removed. The first was restored, and waited for the other. Once that was declared lost again, the token opened its desktop.

**Cause.** A site noted its tokens, to [end them after a restore](only-site-restore-revives-tokens.md), only if the restored ledger had no other site.

**Fix.** It notes them at every whole restart, and forgets them once any site has answered. If the last other site is lost before that, a sign of a restore ends them.

**Cost.** Every user then needs a new token.

**Test.** `TestARestoredSiteThatNoOtherLivesToAnswerEndsItsTokens`.
