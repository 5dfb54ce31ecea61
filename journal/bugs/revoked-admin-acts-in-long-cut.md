# In a long cut, a revoked admin removed a user and wrote to an open disk

**Found by** a tester of release 7's fixes, before the release.

**How it showed.** Over two minutes into a cut, `user remove` was refused, and yet had removed the user. A `disk serve` from before the cut went on reading and writing.

**Cause.** The first step of a removal is a revocation of tokens, which has a helpdesk's right, so the guard let it pass. And the guard asked whether the node was in touch only as a call began.

**Fix.** A revocation that removes a user is checked as an admin's call. A call that opens something is checked twice a second for as long as it lasts.

The audit's long cut serves disks and issues tokens as an admin, so it now answers for that credential as the manual says. Its limits are the same.

**Cost.** A rightful admin's `disk serve`, export or clone ends two minutes into a cut, unless the site's machines answer for the credential by then.

**What is left.** An admin's open `connect` lasts until the site hears, as [revocation-misses-cut-off-site](revocation-misses-cut-off-site.md) says.

**Test.** `TestASiteThatHearsNoOtherObeysNoRevokedAdmin`.
