# Forgotten desktops could be neither recovered, deleted nor created

**Found by** the review of cf2d4c0.

**How it showed.** Desktops that had come to a site in the entries that `site recover` lost kept their names for good, with no alarm.

**Cause.** Other sites placed them at a site that was healthy and had no record of them.

**Fix.** The review collects them, asks every site once more for a later sighting, and then tells all that they were last seen at `(forgotten)`. That counts as a lost site, so standbys are orphans, and the commands for those work unchanged.

**Cost.** None.

**Test.** `TestAForgottenDesktopIsLostUnlessSomeSiteHasSeenItSince`, and `TestASiteThatIsRestoredFromABackupDefersToTheOthers`.
