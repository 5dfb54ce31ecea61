# QEMU's own memory is not counted

**Found by** the review of cf2d4c0, from reading.

**How it shows.** Under software emulation each QEMU can take up to 1 GiB for translated code, beside its guest's memory. A node that is full of virtual machines can then run out of RAM.

**Cause.** Placement charges a desktop its guest's memory alone.

**Status** open, and no fix was tried. A charge must go into the desktop's record, so that nodes of both releases place alike, and a site that is full today must still fail a node over after it. Until then, set `memory` lower on such nodes.

**Test.** `TestAVirtualMachineIsChargedForItsEmulator`.
