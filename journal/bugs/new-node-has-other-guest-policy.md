# A new node gave guests another network policy, and said nothing

**How it showed.** A site's nodes had `guest_allow` in their files. A node was added by the manual, and a guest that moved there lost its private servers.

**Cause.** `join` writes a file of defaults, and nodes never compared their settings.

**Fix.** [Such settings are in the ledger](../settings.md). A node opens no connection for a guest until it has joined its site and so knows the policy.

**Tests.** `TestSettingsAreSetOnceAndReachNodesAndSitesThatComeLater`, `TestANewPolicyCutsOnlyTheConnectionsThatItForbids`.
