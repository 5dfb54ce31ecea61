# Every guest has a processor without AVX2

**Found by** a tester, whose boot sector read CPUID.

**How it showed.** A guest has x86-64-v2, and no setting changes that. Programs that need AVX cannot run. RHEL 10 and its relatives need v3, so they should not boot, though none was tried.
The guest also lacks AES-NI, PCID and the controls of speculation, so its kernel reports itself vulnerable to MDS and speculative store bypass.

**Cause.** QEMU always gets `-cpu Nehalem`, so that every node can take every guest.

**Fix.** A desktop has a level, which is x86-64-v3 unless it was made beside an older release: see [firmware](../firmware.md). A node that lacks one of its features refuses the guest.
Changing the fixed model alone would have given a running guest another processor as it moved to an upgraded node. The controls of speculation are still absent, since the emulator has none, and the manual says so.

**Test.** `TestAKeyThatIsSealedInTheTPMGoesWhereverTheDiskDoes` has Linux list AVX2 and AES-NI. `TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade` has the level chosen during and after an upgrade.
