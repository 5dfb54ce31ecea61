# An export after a growth or a rollback lost the variables and the TPM

**Found by** a tester of release 6.

**How it showed.** A stopped desktop was rolled back to before a growth, exported and imported. The import had fresh variables, and its guest could read the old state in the middle of its disk.

**Cause.** Only a boot moves the area to the disk's end, and an import looked only there.

**Fix.** An import finds the area as the last data of its disk. Exports are unchanged, so this serves earlier files, chains and `node export` too. [The design](../firmware-follows-the-disk.md) has the other options.

**Cost.** Making a virtual machine reads 2 MiB of its image, as before, after a binary search of the index.

**Test.** `TestTheFirmwaresStateFollowsItsDiskThroughAnyHistory`.

**What is left.** A write past the old area through `disk serve`, between a growth and a boot, hides the area from an import.
