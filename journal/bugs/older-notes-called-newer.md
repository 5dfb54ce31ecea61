# A tab called its older notes the newer ones

**Found by** a tester of the web pages, in Chromium.

**How it showed.** After a recovery with two tabs, one chose its text and typed on. The other still said "The text above is newer", and Keep mine there erased saved work. A duplicate of a tab that had long made its choice said the same.

**Cause.** One flag meant both that the desktop had lost a save and that the tab's text was the newer. It stayed set through later edits. Session storage was written only when the page was left, so a duplicate got an old state.

**Fix.** A tab calls its text newer only if the desktop's last branch is one that it knew, and stops when that text changes. Session storage follows the tab within 200 ms.

**Cost.** Five writes to session storage a second.

**Test.** `TestTheNotesPageLosesNoTextToAReloadOrAChoice`.
