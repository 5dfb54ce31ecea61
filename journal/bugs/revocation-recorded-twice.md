# `events` showed one `token revoke` twice at each site

**Found by** a tester. The fix of [user-revocation-by-clock](user-revocation-by-clock.md) made it common.

**How it showed.** One command left two `token.revoke` events at each site.

**Cause.** The command goes round the sites twice, and each round was recorded as an order.

**Fix.** A later round records no event if the site's latest orders include that operator's revocation for that user. Trusting the request alone would have let a caller revoke tokens and leave no record.

**Cost.** None. A node of cf2d4c0 still records each round that it is sent.

**Test.** The step of `TestUsersAndTheirTokens` that revokes one token and then all.
