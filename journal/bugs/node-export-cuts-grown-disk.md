# `node export` cut a grown disk to its image's size

**Found by** a tester.

**How it showed.** A folder of cf2d4c0 has no label. Writes beyond the image were dropped, with exit code 0.

**Cause.** The size was taken from the image.

**Fix.** The store is opened at the largest size, and the file reaches to its last block.

**Cost.** None. Without a label, zeros at the end of a grown disk are still left off, as the command says.

**Test.** `TestDisksAreSavedFromASiteThatHasLostEveryLedger`.
