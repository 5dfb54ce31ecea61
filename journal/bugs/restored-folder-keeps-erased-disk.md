# A node on an old data folder kept an erased desktop's disk

**Found by** a tester.

**How it showed.** A desktop was erased, its name was used again, and a node then booted on an older folder. It set the erased disk aside for good, under an alarm. The rule that deletes only on a record had brought this in.

**Cause.** The record of the erasure went with the name's next desktop. Likewise a deletion that could be undone emptied the list of former nodes.

**Fix.** A name's record keeps the IDs of its last 256 erased desktops, and a deletion counts as a record for every copy that the ledger does not want. The simulation had excused what a node with an old disk set aside, and no longer does.

**Cost.** Some 35 bytes of ledger for each reuse of a name. A desktop that was erased before protocol version 3, and whose name was used again, is still set aside.

**Test.** `TestAnOldFolderLosesWhatHasBeenErasedSince`, and `TestSeeds`.
