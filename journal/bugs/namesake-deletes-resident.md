# `site recover` deleted a disk because another desktop had its name

**Found by** the review of cf2d4c0.

**How it showed.** The plan said that the desktop had moved to a site where it had never been, and its replicas were deleted.

**Cause.** Only names and epochs were compared.

**Fix.** Only the same ID shows a move. A name still has one desktop, so the review that follows stops the earlier one, and its nodes set the disk aside. A resident that has really moved is set aside too.

**Cost.** An operator removes those copies by hand.

**Test.** `TestRestartKeepsTheDiskOfANamesake`.
