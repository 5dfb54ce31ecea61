# A clone of a BIOS guest needed swtpm

**Found by** a tester of release 6.

**How it showed.** On nodes without `ovmf` or `swtpm`, the clone was refused as a UEFI guest.

**Cause.** Its settings said `firmware = 'bios'`, and the ledger takes any such key for UEFI.

**Fix.** A clone's settings leave the default out. From protocol version 7 the ledger passes over that line, for the clones that exist.

**Cost.** None.

**Test.** `TestACloneOfAGuestWithABIOSNamesNoFirmware`, and `TestOnlyTheGuestsThatNeedWhatANodeLacksAreKeptOffIt`.
