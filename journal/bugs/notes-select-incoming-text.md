# One key deleted the notes that another tab had written

**Found by** a tester of release 6.

**How it showed.** A tab that had been away took edits at both ends of the text. The next key left only itself, under Saved.

**Cause.** `setRangeText` with `preserve` widens a caret inside the replaced range into a selection of all of it.

**Fix.** A selection is kept only if the change lies wholly before or after it. Otherwise the caret goes to the change's end.

**Cost.** None.

**Tests.** A story of `TestTheNotesPageLosesNoTextToAReloadOrAChoice` tries every selection against six changes.
