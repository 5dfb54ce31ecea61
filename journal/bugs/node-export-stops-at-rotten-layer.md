# node export saved nothing if one block of the node's layer had rotted

**Found by** a tester of the operator's tools.

**How it showed.** It exited with 1, even when given a good copy with `--layers` or `--image`.

**Cause.** It took the first file that it found for each layer, and gave up at the first bad block.

**Fix.** It takes the first copy that is sound, or else the image. With neither it writes zeros for the bad blocks, and says how many.

**Cost.** Each layer is read twice.

**Test.** `TestAnExportPassesOverARottenLayer`.
