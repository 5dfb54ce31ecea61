# A token escaped a sweep that was asking for its age

**Found by** a tester, from reading. The fix of [sweep-ends-replacement-token](sweep-ends-replacement-token.md) caused it.

**How it showed.** A site heard late of `token revoke ann`, and her token was dated by a clock that was ahead. While the site asked for its age, her desktop was given to someone else.
The token was never revoked, so it still opened a desktop that she had been given at a site that had swept already.

**Cause.** After its 1.5 s of waiting, the node looked for the user's tokens afresh, and so forgot one that had left its ledger.

**Fix.** It also judges those that it found before the wait, even if another node has finished the sweep meanwhile.

**Cost.** None. If both assignments come before the site hears at all, only the token's date can end it.

**Test.** `TestASweepEndsATokenThatLeavesItsDesktopWhileItsAgeIsAskedFor`.
