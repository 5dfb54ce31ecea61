# `desktop list` left out a moving desktop

**Found by** the review of cf2d4c0.

**How it showed.** The destination answered before the cutover and the source after it, and the command exited with 0.

**Cause.** Only a list for one user asked twice.

**Fix.** Every list asks again for the names alone, and reads the lists again if that shows one more. A desktop that is in neither round has left a site in between, so each site also names its latest 64 leavers. A list that cannot catch up with one in three more rounds names its site as not answering.

**Cost.** One more round trip, and up to 64 names in each site's answer. A site in protocol version 4 names none.

**Test.** `TestAListOfAllDesktopsMissesNoneThatMovedBetweenTwoAnswers` and `TestAListHasADesktopThatKeepsMovingOrSaysThatItIsNotWhole`.
