# A restored site brings back a deleted desktop's standby, and nothing lists it

This is open.

**Found by** a tester of the operator's tools.

**How it shows.** A site that keeps a standby is backed up, the desktop is deleted at another, and the first is restored. The standby stays, with no alarm and no line in `desktop deleted`. Those of erased desktops do go. Whether the later erasure reaches this one is not known.

**Cause.** By reading: the desktop's site forgot its debt once the other had confirmed it. The restored site's review learns where the desktop is, and purges nothing.

**What a fix needs.** None has been tried. The review must learn of deletions too, and purge the standby.

**Test.** `TestARestoredSiteGivesUpTheStandbyOfADeletedDesktop`, in the simulation.
