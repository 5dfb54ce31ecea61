# A late token issue outlived a revocation

**Found by** the outside checker.

**How it showed.** A `token issue` was held up between two nodes while `token revoke` ended all of that user's tokens. It then added a live token.

**Cause.** The order depended only on the desktop's user and deletion, and a token counts as issued when the ledger takes it.

**Fix.** From protocol version 3, a revocation of a user's tokens leaves a mark on that user's desktops, and an issue that looked before the mark is refused. Comparing the two orders' times was rejected, since a clock that is ahead would refuse new tokens. A desktop that was in a cutover got no mark at first. From version 5 it gets one as it settles at any site that knows of the revocation.

**Cost.** An issue that crosses with a revocation must be repeated.

**Test.** `TestALateTokenIsRefusedAfterItsUsersTokensWereRevoked` and `TestALateTokenIsRefusedAfterARevocationDuringACutover`.
