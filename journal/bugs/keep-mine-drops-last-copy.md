# Keep mine and a reload dropped the last copy

**Found by** a tester of the web pages, in Chromium.

**How it showed.** After a recovery, Keep mine and a quick reload left 4,505 of 33,900 characters, marked "Saved".

**Cause.** The choice cleared the one flag that made a reload keep the text, before that had been sent.

**Fix.** [A reload keeps whatever is not saved](reload-drops-unsent-typing.md), whatever the reason, at no further cost.

**Test.** `TestTheNotesPageLosesNoTextToAReloadOrAChoice`.
