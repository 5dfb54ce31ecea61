# A site whose lease is waived confirms a change of user that its loss undoes

**Found by** a tester of the fixes.

**Status** fixed.

**How it showed.** After `site recover` at a site that was cut off, `desktop assign` ended with code 0. The site was lost, and `desktop recover` gave the desktop to its former user.

**Cause.** `HandoverSites` made an exception for a waiver, which says only that the site has not been declared lost yet.

**Fix.** The exception is gone.

**Cost.** A desktop with a standby keeps its user until another site answers, or its standbys' sites are declared lost. `token revoke` shuts the user out meanwhile.

**Tests.** `TestAChangeOfUserNeedsAnotherSiteThoughTheLeaseIsWaived`.
