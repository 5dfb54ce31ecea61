# `desktop assign` misses a token whose site is silent

**Found by** the review of cf2d4c0.

**How it showed.** A user's only other desktop is at a site that does not answer. `desktop assign` exits with 0, and the user's token does not open the new desktop until the command is repeated.

**Cause.** Tokens are listed only in their desktops' records.

**Status** open. Refusing the command would keep a site that is cut off from giving anybody a desktop. A fix needs the ledger to go on asking the silent sites, which has not been tried. The fault only ever denies access.

**Test.** `TestAssigningADesktopWhileTheSiteWithItsUsersTokenIsSilent`, which is expected to fail.
