# Growing a stand-in's disk lost its notes

**Found by** the review of cf2d4c0.

**How it showed.** After `desktop set --disk` the notes were empty.

**Cause.** Extents were scattered by the disk's present size, so they were looked for elsewhere.

**Fix.** The superblock records the size that it was laid out for, in bytes that earlier releases leave zero and ignore. For a disk of an earlier release, the boot looks for the notes where each smaller disk would have them, the largest first. So notes that a growth under cf2d4c0 hid come back, unless others have been saved since.

**Cost.** The stand-in leaves the added space unused. A disk of an earlier release that has lent an extent and never saved there takes two more reads for each MiB at its boot.

**Test.** `TestSavedNotesSurviveTheGrowthOfTheirDisk`, `TestWhatServicesSavedStaysInPlaceWhenTheDiskGrows`.
