# `desktop list` left out a moving desktop

**Found by** the review of cf2d4c0.

**How it showed.** The destination answered before the cutover and the source after it, and the command exited with 0.

**Cause.** Only a list for one user asked twice.

**Fix.** Every list asks again for the names alone, and reads the lists again if that shows one more.

**Cost.** One more round trip. A desktop that changes site during both rounds is still missed.

**Test.** `TestAListOfAllDesktopsMissesNoneThatMovedBetweenTwoAnswers`.
