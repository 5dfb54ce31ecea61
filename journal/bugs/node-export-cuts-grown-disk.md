# `node export` cut a grown disk to its image's size

**Found by** a tester.

**How it showed.** A folder of cf2d4c0 has no label. Writes beyond the image were dropped, with exit code 0.

**Cause.** The size was taken from the image.

**Fix.** The store is opened at the largest size, and the command is refused if a block lies beyond the size that it knows. `--size` gives the true one. A first fix ended the file at the last block, which still cut off a file system's unwritten end.

**Cost.** None.

**Test.** `TestDisksAreSavedFromASiteThatHasLostEveryLedger`.
