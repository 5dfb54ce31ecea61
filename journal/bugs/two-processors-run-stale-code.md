# An emulated guest with two processors locked up

**Found by** CI, in which `TestAUserNeedsOnlyALinkAndABrowser` met a guest that hung as it booted: "soft lockup", with one processor in the kernel's first thread and the other waiting for it.

**Cause.** Linux patches its own code while other processors run it, many times in a boot. With a thread for each processor, QEMU 7.2 can keep a translation that was made just as the code changed. That explanation is from the symptom, and I did not trace it inside QEMU.
The trigger is certain. In a plain QEMU, a guest that switched `sched_schedstats` on one processor while the other scheduled hung or crashed in three runs of three, within 400 switches. With one thread it made 2,400 and went on. Any desktop has two processors by default.

**Fix.** One thread runs all of an emulated guest's processors. The saved state is the same, so guests move to and from 044f7a6. A running guest gains this at its next move or boot.

**Turned down.** Choosing by QEMU's version: I had no later one to try.

**Cost.** Without KVM a guest has one core, however many processors it sees. The small guest's boot took 5.4 s in place of 4.9 to 5.1.
A busy guest also catches up more slowly after a move: see [the costs](../costs-of-version-5.md).

**Test.** `TestAGuestPatchesCodeThatItsOtherProcessorRuns`. `TestAnEmulatedGuestsProcessorsDoNotShareOneCore` shows the single thread, and is expected to fail. No test judges the wait, which depends on the machine.
