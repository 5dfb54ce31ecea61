# A UEFI variable that the guest saw stored was lost with one node

**Found by** a tester of release 6.

**How it showed.** The host was cut from its peers, and the guest then set a variable. Its user saw that succeed. After the failover the variable had its earlier value.

**Cause.** The supervisor answers a write to the flash at once, and stores it in the background. Only the guest's disk writes waited for that.

**Fix.** The guest's frames and its sessions' packets wait too, in a `firmware.Outbox`. [The design](../firmware-follows-the-disk.md) has the other options.

**Cost.** Output that follows a change of a variable is late by one replicated write. If the disk has stalled, the desktop is silent until that ends.

**Test.** `TestNobodyHearsOfAVariableBeforeItIsOnTheDisk`, and `TestAPacketWaitsOnlyForWhatWasConfirmedBeforeIt`.
