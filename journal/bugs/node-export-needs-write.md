# `node export` could not read a read-only volume

**Found by** a tester of 044f7a6.

**How it showed.** It said that the folder had no label, and with `--image` failed on the first segment.

**Cause.** Every file was opened for writing.

**Fix.** The export opens them for reading.

**Cost.** None.

**Test.** `TestReadingAsksForNoRightToWrite`.
