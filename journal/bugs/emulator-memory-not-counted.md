# QEMU's own memory was not counted

**Found by** the review of cf2d4c0.

**How it showed.** From reading: under software emulation each QEMU could take up to 1 GiB for translated code, beside its guest's memory. A node that was full of virtual machines could then run out of RAM.

**Cause.** Placement charged a desktop its guest's memory alone.

**Fix.** QEMU's translated code is limited to a sixteenth of the guest's memory, from 32 MiB to 1 GiB, and the ledger charges that and 96 MiB for the two programs. The charge goes into the desktop's record as it is created, started or given a standby, from protocol version 3. Charging all at the upgrade was rejected, since a full site would lose the room that it had kept for a failover. So was a field in the spec, which sites of cf2d4c0 would drop.

**Cost.** A site takes about 8% fewer virtual machines of 8 GiB, also under KVM, which translates nothing. A guest whose working code outgrows the limit runs slower under emulation, which was not measured. One that runs through the upgrade is charged only after its next move or start. The small guest's two processes had 43 MiB of their own after five moves, against a charge of 128.

**Test.** `TestAVirtualMachineIsChargedForItsEmulator`, and the end of `TestALinuxGuestMovesWithItsConsoleAndItsScreen`.
