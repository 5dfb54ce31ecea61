# Restoring a site gave a desktop back to its former user

**Found by** a tester.

**How it showed.** A desktop was assigned to another user, and its site was then restored from an earlier backup. The former user's token opened it again, for good.

**Cause.** Other sites hand revocations back to a site that has restarted, but not changes of user. Only standbys' sites heard of those at all.

**Fix.** The name's registrars are told too, and each site's answer to a review has the latest. The restored site carries it out, unless an operator has assigned the desktop since the restart. That order is then told again as the latest.

A lost handover is not taken as proof that the ledger is old. Raising the epoch in question to the handover's would hide a later answer that the desktop has left.

That still let the former user in until a site that knew had answered. The site now [fails closed](../restored-access.md).

**Cost.** An `assign` sends a message to up to two more sites, and `status` has an alarm while one of them has not confirmed it. The new user needs a new token after the restore.

**Test.** `TestARestoreDoesNotGiveADesktopBackToItsLastUser` in the simulation, and the three tests of a review in `handover_test.go`. `TestARestoredSiteNeverLetsAnEndedTokenIn` covers the time before the answer.
