# A loader with Microsoft's present signature got no Secure Boot

**Found by** a tester of release 6.

**How it showed.** With Debian's shim, less its signature of 2011, the desktop got `uefi`. With `--firmware secure-boot` the firmware said "Access Denied".

**Cause.** Debian 12's variables have only the authorities of 2011, and only their names were searched for.

**Fix.** The program carries the three certificates of 2023. A boot adds them for a new TPM, or for a loader that needs them. [The design](../secure-boot-keys.md) has the other options.

**Cost.** 4.5 KB of each desktop's variables. A guest that installs such a loader and restarts has its power cut once, in the firmware.

**Test.** `TestTheKeysOf2023ComeUnlessTheyWouldLockADiskThatCanBoot`, and `TestADiskGetsTheFirmwareThatItNeeds`.
