# An order at a site that is cut off is lost with that site

**Found by** a review of 044f7a6, from what the manual admitted.

**How it shows.** A desktop is deleted, erased or assigned at a site that is cut off, under an alarm that no other site has heard. The site is then lost, and `desktop recover` boots the desktop with its former user and tokens.

**Cause.** The other sites hold the same bytes whether or not the order was given, so a recovery must treat every desktop alike.

**Fix.** `desktop assign` ended with code 0 all the same. If the desktop has a standby, it is now refused, and changes nothing, unless a registrar or a standby's site answers. It succeeds only once one has recorded the change.
A cut between those two steps gives code 4.

**Cost.** Two round trips for such a desktop, and no change of user during a cut.

A deletion at first went ahead with code 4, since an erasure was promised not to wait for sites that are away. It is now refused in the same way, and `--here-only` keeps that promise for whoever asks.
The alternative was to recover every desktop stopped and with no tokens. But the operator who recovers knows no more than the sites do, and no running `connect` would outlive a recovery.

**Tests.** `TestAChangeOfUserIsMadeOnlyIfItWouldOutliveItsSite`, `TestAChangeOfUserCountsOnceARecoveryWouldKeepIt` and `TestADeletionThatWouldNotOutliveItsSiteIsRefusedOrSaysSo`. The last replaces a script that wrote the deletion straight into a ledger, past the API's refusal.
