# Undo and redo garbled the notes after another tab's edit

**Found by** a tester, in Chromium.

**How it showed.** `hello world` was typed in one tab and ` [B]` in another. Twenty undos and redos in the first saved `hello world [B]hello worldhello world`.

**Cause.** The page puts another tab's edit in with `setRangeText`. Chromium keeps its history through that, and its steps then name text nodes that are gone. Undo does nothing, and redo inserts again.

**Fix.** The page keeps its own history, which an edit from elsewhere empties. A step of the browser's own is taken back before anything is sent, and replaced with the page's. The keys are handled too, since the browser sends no event when its own history is empty.

**Cost.** What was typed before another tab's edit cannot be undone. Moving the steps past that edit would be a merge, and the page merges nothing.

**Test.** "undoes only what was typed since another tab's edit" in `TestTheNotesPageThroughOutages`.
