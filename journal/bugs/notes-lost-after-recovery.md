# A recovered desktop replaced the last copy of its notes

**Found by** the review of cf2d4c0.

**How it showed.** After `desktop recover` from an older checkpoint, an open tab dropped its saved text for the older one, and said "Saved".

**Cause.** The page took any text from a new connection unless it had unsaved typing. It assumed that a disk never goes back.

**Fix.** The desktop tells each page which revision its boot found on the disk. If that is below one that the tab saw saved, the tab shows both texts and asks. Comparing only the present revision was not enough, since edits from a fresh tab raise it again. A tab that stays away while the recovered desktop is edited past its revision and then boots once more still takes the desktop's text.

**Cost.** Nine bytes of the app's memory. The disk's format is unchanged.

**Test.** `TestTheNotesPageKeepsSavesThatARecoveredDesktopLacks`.
