# One bad byte had the last copy of a disk deleted

**Found by** the review of cf2d4c0.

**How it showed.** Two machines were destroyed, and the third had a bad preamble. It deleted the folder, and the desktop was set to boot from an empty store.

**Cause.** A damaged replica was wiped once unlisted, whether or not another existed.

**Fix.** It is set aside, and dropped once the disk has three current replicas. That alone would lose it after `site recover` had booted an empty disk and two new nodes had copied that, so the ledger records the epoch of a salvage, and a copy from before stays. `node export` reads past damage.

**Cost.** A node holds both copies while it refills, unless it is short of space.

**Test.** `TestADamagedLastCopyOutlastsASalvage` and `TestADamagedCopyIsKeptUntilTheDiskIsWholeWithoutIt` in the simulation, and `FuzzSalvage`.
