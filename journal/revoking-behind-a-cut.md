# Revoking behind a cut

**The problem.** A site that is cut off works on for days, so a leaver's token or a dismissed admin's credential does too. `token revoke` and `user remove` could already be given at such a site, since they write to whichever ledgers answer. They only did not say so. `operator revoke` needs a signer, and most sites have none.

| Option | Why, or why not |
|---|---|
| `key restore` at the site | It works, but carries the cluster's key to a room that may be why the credential is being revoked |
| A roster entry that an admin signs | It would spread by itself. But a node of version 5 refuses a whole batch for one entry that is not the cluster key's. And entries are a set with no order, so the admin who is being revoked could revoke all the others from behind the cut, everywhere |
| A file on each node | A node that is down or joins later misses it |
| **A list in the site's ledger** | Every node of the site has it, and the harm that a rogue admin can do by it stays at that site |

`operator revoke NAME --site SITE` adds to that list. Nothing spreads it, so the site has an alarm until the roster has the revocation too. It is a flag, and no fallback, since the two orders do different things.

**Cost.** Each call of an operator, but for metrics, reads the list on the site's loop, and a stream does so twice a second. A site with no quorum cannot take the order.

**Test.** `TestASiteThatIsCutOffTakesRevocationsByItself`.
