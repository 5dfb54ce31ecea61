# An upgrade erased the real desktop if its twin had been erased

**Found by** a tester, in the fix for [upgrade-surrenders-real-desktop](upgrade-surrenders-real-desktop.md).

**How it showed.** A restore under the last release had left twins, which the operator erased. The upgrade then erased the real desktops on every node. From reading, so would the review after any later power cut.

**Cause.** Each order gives a twin an epoch, so its erasure looked like the real one's end. Only an erasure 2^20 epochs ahead was doubted.

**Fix.** The review at an upgrade questions only desktops whose hosts have just restarted. And no review erases a disk on the word of an erasure at another site: it sets the disk aside.

**Cost.** A restored site keeps, under an alarm, the old disk of a desktop that had left and was erased elsewhere. The operator removes it.

**Test.** `TestAnUpgradeDoesNotGiveUpTheRealDesktopForATwin` and `TestAnErasureAtAnotherSiteCostsNoDiskInAReview`.
