# Two desktops ran under one name

**Found by** the review of cf2d4c0.

**How it showed.** `site recover` brought back erased desktops. Their registrars still had the names as free, and granted them again.

**Cause.** The name sync took no news of a resident.

**Fix.** The review erases a resident that another site knows to have been erased, and sets one aside whose name has a later desktop. Announcing the residents again was the other choice, but an erased desktop must not come back.

**Cost.** None.

**Test.** `TestWhatLostEntriesErasedStaysErased`, and `TestASiteThatIsRestoredFromABackupDefersToTheOthers`.
