# A desktop that was deleted at a site which then fell silent was still listed

**Found by** a tester of the console.

**How it showed.** "Out of reach 11" had twelve rows.

**Cause.** A search took other sites' records of it for a desktop in use.

**Fix.** It heeds the deletion, of which the name's registrars are told.

**Cost.** None. One that a drain has moved since its deletion is still listed, as hearsay.

**Test.** `TestADesktopThatHasLeftASilentSiteIsNotListedThere`.
