# A restored site that is cut off obeys a revoked admin

**Found by** a reading of the manual's limits at 044f7a6.

**Status** open, and not yet attempted.

**How it shows.** A site is restored with its roster, and reaches no other. An admin who was revoked since can give most orders there, and after `site recover` or `site declare-lost` gets into desktops too.

**Cause.** Only the calls that open a desktop or let someone in wait for the roster to be compared, so that an operator can still end that wait.

**The fix to try.** Have every order wait, and take those two commands meanwhile only with proof that their sender can read a node's own key.

**Test.** `TestASiteThatIsRestoredWithItsKeysOpensNothingToThoseWhoWereRevoked`.
