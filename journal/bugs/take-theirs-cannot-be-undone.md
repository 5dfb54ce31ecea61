# One click destroyed the last copy of the notes

**Found by** a tester of the web pages, in Chromium.

**How it showed.** After a recovery, "Take the desktop's" replaced the only copy of the later text, and Undo did nothing.

**Cause.** Neither choice kept the text that lost.

**Fix.** That text stays under the notes, also through a reload, with a button that swaps the two. A question before the click would not help someone who has misjudged which text is which.

**Cost.** One line of the page, until the tab is closed.

**Test.** `TestTheNotesPageLosesNoTextToAReloadOrAChoice`.
