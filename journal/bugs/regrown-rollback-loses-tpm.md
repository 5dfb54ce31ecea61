# A rollback after a recovery lost the TPM and the variables

**Found by** a tester of release 6.

**How it showed.** A desktop was recovered from before a growth, grown to another size, and rolled back to a later snapshot. It booted with a new TPM.

**Cause.** A boot looked for the firmware's area only at the sizes that the settings list, and the recovered settings lacked the snapshot's.

**Fix.** If no listed place has the area, the boot searches the disk from its end. A rollback after which the old and the new area would overlap is refused. [The design](../firmware-follows-the-disk.md) has the other options.

**Cost.** That one boot reads the zeros above the area, which took 35 s for 60 GiB.

**Test.** `TestTheFirmwaresStateFollowsItsDiskThroughAnyHistory`.
