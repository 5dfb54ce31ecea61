# A restart erased a replaced image at once

**Found by** a tester of the operator's tools.

**How it showed.** A file was imported as a trial desktop, which was erased, and then as an image, which was later replaced. Each daemon that restarted erased the old image's layer within seconds, so the printed way back failed.

**Cause.** The ledger remembers erased layers, so that a node erases one that a backup brings back. It went on remembering a layer that an image had named since.

**The fix.** When an image is replaced or removed, its layers leave that list, and so wait for collection. That costs nothing. A node that starts also waits until it has set aside the folders that its ledger does not want, since one of them may lie on such a layer.

**Tests.** `TestAnImageThatLosesItsNameIsNotTakenForAnErasedDisk` and `TestARestoredLayerIsErasedOnlyOnceNoFolderMayNeedIt`.

**Not chosen.** Taking the layer off the list when an image names it misses a desktop that is erased after that, and lists that the last release has stored.

**What was left, and its fix.** The rule began with protocol version 5, and the older ledger kept no record of a replacement, so an image that was replaced before it was still erased early. No ledger can tell which part of its list is that old. So the list [begins again](../without-proof.md) with version 6, and until then a node erases nothing by it. `TestAnImageThatWasReplacedBeforeTheUpgradeIsNotTakenForAnErasedDisk` and `TestAnUpgradeErasesNoLayer` show that.
