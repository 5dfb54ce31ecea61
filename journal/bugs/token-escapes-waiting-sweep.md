# A token escaped a sweep that was asking for its age

**Found by** a tester, from reading. The fix of [sweep-ends-replacement-token](sweep-ends-replacement-token.md) caused it.

**How it showed.** A site heard late of `token revoke ann`, and her token was dated by a clock that was ahead. While the site asked for its age, her desktop was given to someone else.
The token was never revoked, so it still opened a desktop that she had been given at a site that had swept already.

**Cause.** After its 1.5 s of waiting, the node looked for the user's tokens afresh, and so forgot one that had left its ledger.

**Fix.** It also judges those that it found before the wait, even if another node has finished the sweep meanwhile.

If both assignments came before the site heard at all, the token had left no trace there, and only its date could end it. A script in the simulation confirmed that. The site now keeps it in the [user's record](../user-records.md), which a sweep reads too.

**Cost.** None.

**Test.** `TestASweepEndsATokenThatLeavesItsDesktopWhileItsAgeIsAskedFor` and `TestASweepEndsATokenThatLeftItsDesktopBeforeItsSiteHeard`.
