# Every node saw the tokens of those who called through it

**Found by** a reading of the manual's limits.

**How it showed.** One `status` gave an admin's credential to a node of each site, which could then read any disk.

**Cause.** Calls carried bearer tokens, and nodes passed them on.

**Fix.** New tokens are keys, and [clients sign](../signed-calls.md). Tokens from earlier releases, and those that a program sends as a header, still reach a node.

**Cost.** A signature for each call, and its check at each node.

**Test.** `TestASignatureCoversItsOwnRequestAndForANodeItsParts`, `TestAWrongClockStopsNoCallButAnOldSignatureOpensNothing` and `TestOnlyABearerInAnUpgradeIssuesBearerTokens`.
