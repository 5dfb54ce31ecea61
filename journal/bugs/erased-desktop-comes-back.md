# An order at a site that is cut off is lost with that site

**Found by** a review of 044f7a6, from what the manual admitted.

**Status** fixed for a change of user, and open for a deletion, whose command ends with code 4.

**How it shows.** A desktop is deleted, erased or assigned at a site that is cut off, under an alarm that no other site has heard. The site is then lost, and `desktop recover` boots the desktop with its former user and tokens.

**Cause.** The other sites hold the same bytes whether or not the order was given, so a recovery must treat every desktop alike.

**Fix.** `desktop assign` ended with code 0 all the same. If the desktop has a standby, it is now refused, and changes nothing, unless a registrar or a standby's site answers. It succeeds only once one has recorded the change.
A cut between those two steps gives code 4.

**Cost.** Two round trips for such a desktop, and no change of user during a cut.

| For a deletion | Against |
|---|---|
| Recover every desktop stopped, and with no tokens | The operator who recovers knows no more than the sites do. No running `connect` would outlive a recovery, as 044f7a6 promises |
| Refuse it likewise | 044f7a6 promises that an erasure goes ahead while the sites of its other copies are away. See [deletion-dies-with-its-site](deletion-dies-with-its-site.md) |

Neither has been built.

**Tests.** `TestAChangeOfUserIsMadeOnlyIfItWouldOutliveItsSite` and `TestAChangeOfUserCountsOnceARecoveryWouldKeepIt`. `TestADeletionAtASiteThatIsCutOffOutlivesThatSite` shows what is open.
