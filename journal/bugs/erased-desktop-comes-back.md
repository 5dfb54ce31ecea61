# An order at a site that is cut off is lost with that site

**Found by** a review of 044f7a6, from what the manual admitted.

**Status** open.

**How it shows.** A desktop is deleted, erased or assigned at a site that is cut off, under an alarm that no other site has heard. The site is then lost, and `desktop recover` boots the desktop with its former user and tokens.

**Cause.** The other sites hold the same bytes whether or not the order was given, so a recovery must treat every desktop alike.

| Option | Against |
|---|---|
| Recover every desktop stopped, and with no tokens | The operator who recovers knows no more than the sites do. Every user of the site would need a new token, and no running `connect` would outlive a recovery, as is promised now |
| Refuse such orders without the lease between sites | Those of the cut's first minute would still be lost. Later, a leaver could not be shut out of a site that is only cut off |
| Carry an order out only once another site has recorded it | It closes the gap, but no desktop with a standby could be deleted or assigned during a cut. See [deletion-dies-with-its-site](deletion-dies-with-its-site.md) |

None of these has been built.

**Test.** `TestAChangeOfUserAtASiteThatIsCutOffOutlivesThatSite`.
