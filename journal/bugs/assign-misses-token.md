# `desktop assign` misses a token whose site is silent

**Found by** the review of cf2d4c0.

**How it showed.** A user's only other desktop is at a site that does not answer. `desktop assign` exits with 0, and the user's token does not open the new desktop until the command is repeated.

**Cause.** Tokens are listed only in their desktops' records.

**Fix.** The desktop's record lists the sites that did not answer. Whichever site has the desktop goes on asking them, until each has answered or is declared lost. An answer counts only for the user and the epoch that it was asked for, and revocations apply to it. Refusing the command would have kept a site that is cut off from giving anybody a desktop.

**Cost.** Protocol version 3. One small message every 2 s for each such desktop and silent site, which a node of the last release logs as dropped. A token is still missed if the user's other desktop leaves the silent site before that has answered; repeating the command mends that.

**Test.** `TestAssigningADesktopWhileTheSiteWithItsUsersTokenIsSilent` and `TestALateListOfTokensOpensOnlyWhatItShould`.
