# The console showed what it did not know

**Found by** a tester of the console at 044f7a6.

**Cause.** Most parts took a site's last answer for its present state.

| Name | How it showed | Fix |
|---|---|---|
| no-quorum-none-short | "none short of replicas" for a site with no quorum | Its desktops are "as last heard" |
| stuck-drain-looks-healthy | "Every site is healthy" with all of one's nodes draining | A site with a drained node needs attention |
| lost-desktop-not-found | A search missed a desktop that waited to be recovered | It is listed as lost |
| dead-sites-move-runs-on | A dead site's move was "copying", with a clock and Cancel | It is unknown, and gives way to a live one |
| out-of-reach-counts-differ | "0 desktops" over twelve rows | Those at silent sites are counted apart |
| frozen-desktop-has-no-remedy | Only Move was offered, and said that it keeps running | The page has the commands that reboot it |
| Smaller ones | "never been asked to move" after a recovery; an image "everywhere" with a node silent, and counting deleted desktops; an unmarked former list; an old "From" in a dialog | Each says what is known |

**Cost.** None.

**Test.** `TestTheConsoleSaysWhyADesktopDoesNotRun` has the count and the commands, and a step of `TestARecoveredDesktopIsNotGivenToItsUsersNamesake` the search. The others have only the type check.
