# A move cleared a guest's floating-point flags

**Found by** a review of 044f7a6.

**How it showed.** A guest divided by zero with SSE, moved, and found the flag clear. The checksums matched.

**Cause.** QEMU 7.2's emulator keeps the flags that arithmetic has raised apart from MXCSR, and saves only that.

**Fix.** Each save begins with `info registers -a`, which folds them in. A process that an earlier release started still loses them, in its first move.

**Cost.** 0.8 ms of each stop with 2 processors, 1.2 ms with 8, and 3.6 ms with 64.

**Test.** `TestAGuestFindsItsProcessorsAndDevicesAsItLeftThem`, which failed before. Its guest sets the general, x87, SSE, control and debug registers and 20 MSRs of two processors, and the interrupt controllers, timers, serial port, keyboard controller and screen.
It reads them and the PCI bus back after two moves, and after none. The only other difference is [move-clears-x87-selectors](move-clears-x87-selectors.md). KVM and later QEMUs were not tried.
