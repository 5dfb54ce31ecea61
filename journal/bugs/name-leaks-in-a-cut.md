# A user can tell that another's desktop is at a site that is cut off

**Found by** a reading of the manual's limits. It is open.

**How it shows.** They get "cannot be reached" for that name, and a refusal for one that does not exist.

**Cause.** Only a desktop's site knows whose tokens open it.

**Fix.** None has been built. Refusing both would make the owner's `connect` exit in a cut. Saying "cannot be reached" for both would leave a mistyped name retrying whenever any site is silent. Registrars would have to know each desktop's tokens.

**Test.** `TestAStrangerCannotTellThatADesktopIsAtASilentSite`.
