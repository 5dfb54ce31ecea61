# Every guest has a processor without AVX2

**Found by** a tester, whose boot sector read CPUID.

**How it showed.** A guest has x86-64-v2, and no setting changes that. Programs that need AVX cannot run. RHEL 10 and its relatives need v3, so they should not boot, though none was tried.
The guest also lacks AES-NI, PCID and the controls of speculation, so its kernel reports itself vulnerable to MDS and speculative store bypass.

**Cause.** QEMU always gets `-cpu Nehalem`, so that every node can take every guest.

**Still open.** No fix has been tried. A desktop needs a level, which it keeps from its boot as it does its devices, and a node that lacks one of its features must refuse its move.
Changing the fixed model alone would give a running guest another processor as it moves to an upgraded node.

**Test.** `TestANewGuestsProcessorHasAVX2`, which is expected to fail. It reads QEMU's arguments, and boots nothing.
