# `declare-lost` missed a desktop that moved while it asked

**Found by** the review of cf2d4c0.

**How it showed.** The desktop moved between two sites that answered at different times. It was in neither list, and its old copy resumed.

**Cause.** The sites were asked for their residents. `site recover` used the same list.

**Fix.** They are asked for their records of the names in question. A site keeps one for every desktop that it has had, so the first that took the desktop from the lost site always shows a later epoch.

**Cost.** None.

**Test.** `TestADesktopInDoubtIsNotMissedBetweenTwoAnswers` moves the desktop between two sites' answers. The second broken rule of spec/doubt.pml is this bug.
