# A restored site brought back a deleted desktop's standby

**Found by** a tester of the operator's tools.

**How it showed.** A site that kept a standby was backed up, the desktop was deleted at another, and the first was restored. The standby stayed, with no alarm and no line in `desktop deleted`.

**Cause.** The desktop's site forgot its debt once the other had confirmed it. The review learned of the deletion, and purged nothing.

**Fix.** Rule N9. The restored site declares its copy, and the desktop's site sends the deletion again.
Purging in the review itself would lack the desktop's lineage, which tells a later checkpoint and is not settled while that site is in a review too.

**Cost.** A node reads all its records once for each answer to a review that holds nothing any more.

**Test.** `TestARestoredSiteGivesUpTheStandbyOfADeletedDesktop`.
