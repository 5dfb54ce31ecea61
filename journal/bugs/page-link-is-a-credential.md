# The next person at a laptop reached the last one's desktop

**Found by** a tester of release 6. The manual had only warned of it.

**How it showed.** Ann opened her link, worked and signed out. Bob opened a new tab in Chromium and clicked its Driftdesk tile, and had her live desktop. Her last copied text was still on the clipboard.

**Cause.** The link held her key, which lasts 30 days. The page took it out of the address bar, but by then the browser had put it in its history.

**Fix.** No address holds a key, and the page takes none from one. A user pastes a code or chooses a file. What a tab stores is sealed, and signing out destroys the seal and empties the clipboard. [signing-out.md](../signing-out.md) has the options.

**Cost.** A sign-in takes one paste more. Links that were sent stop working, and their keys stay in browsers' histories until they are revoked or expire.

**Tests.** `TestThePageSignsInOnlyWhomItShould` and `TestATokenIsFoundInWhatPeopleAreSent`.
