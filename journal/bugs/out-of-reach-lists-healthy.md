# A search listed desktops at a dead site that had left it

**Found by** a tester, who clicked "Out of reach 6" in the console and got nine rows.

**Cause.** For a silent site, a search lists what other sites last heard. The merge lets the owner's later record replace such hearsay. But each site filters its records first, so a desktop that runs well elsewhere was not in the merge at all.

**Fix.** The node asks the sites for their records of the names that are only hearsay, whatever the filter, and drops those of which any knows better. It then fills the page up.
Sending unfiltered records with each page would have cost every search, and could have pushed all the matches off a page.

**Cost.** One more round trip, while a site is silent.

**Test.** `TestADesktopThatHasLeftASilentSiteIsNotListedThere`.
