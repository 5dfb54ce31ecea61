# A user can tell that another's desktop is at a site that is cut off

**Found by** a reading of the manual's limits. It is open.

**How it shows.** They get "cannot be reached" for that name, and a refusal for one that does not exist.

**Cause.** Only a desktop's site knows whose tokens open it.

**Fix.** None has been built. Refusing both would make the owner's `connect` exit in a cut. Saying "cannot be reached" for both would leave a mistyped name retrying whenever any site is silent. Telling registrars of each desktop's tokens is not enough: from outside the cut, a token that was issued inside it looks just like an invented one. So an unknown token must get one of those two answers for every name.

**Why it was left.** Either answer harms plain use. To refuse only when no site is silent, each bad token would have to be put to every site, and one site that is down would leave every user with a wrong name or token waiting with no reason given.

So three things cannot all hold in a cut: an owner with a new token is told to wait, a wrong name is refused, and a stranger cannot tell the two apart. The stranger's two requests look just like those two.

**Test.** `TestAStrangerCannotTellThatADesktopIsAtASilentSite`.
