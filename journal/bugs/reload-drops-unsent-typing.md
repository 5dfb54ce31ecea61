# A reload dropped typing that the page had promised to keep

**Found by** a tester of the web pages, in Chromium.

**How it showed.** A sentence was typed while the desktop was stopped, under "kept in this tab". After a reload and a start it was gone, and the page said "Saved".

**Cause.** The stored text was used only if the desktop had gone back.

**Fix.** A reloaded tab always takes up its stored state, and then treats the desktop's text as after any reconnection. So unsaved typing is sent if the desktop still has the text under it, and is offered otherwise. The state is stored for each desktop, so a visit to another at the same address drops nothing.

**Cost.** Up to five texts in session storage in place of one.

**Test.** `TestTheNotesPageLosesNoTextToAReloadOrAChoice`.
