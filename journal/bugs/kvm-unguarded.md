# Nothing stopped a move between accelerators

**Found by** a review of 044f7a6.

**How it showed.** By the code, a guest could move between emulation and KVM, or between two makes of processor under KVM. That can set its cycle counter back.

**Cause.** QEMU loads such a state, and nothing else compared the two nodes.

**Fix.** The guest's memory records the accelerator and, under KVM, the make of processor. A destination that differs refuses the state, and the guest runs on at its source. A guest that 044f7a6 started is checked from its second move.

**Cost.** The refusal comes only at the cutover, so the guest has one short freeze.

**Not covered.** KVM has still never been run. Under it the clock falls behind at each move, and the reported freeze omits the warm-up.

**Test.** `TestAGuestFromAnotherAcceleratorIsRefused`.
