# A tab gave up the last copy once it could not place it

**Found by** a review of the manual's limits at 044f7a6.

**How it showed.** A tab had notes that a recovery lost. If the desktop was edited across 16 moves or boots before the tab came back, the tab replaced its text unasked.

**Cause.** A desktop keeps 16 branches, and a save from before all of them was taken to be among its ancestors.

**Fix.** Such a tab shows both texts, and claims nothing about which is newer.

**Cost.** A tab that has merely been out of touch for that long asks too.

**Test.** `TestTheNotesPageLosesNoTextToAReloadOrAChoice`.
