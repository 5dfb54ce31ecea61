# A machine that QEMU had halted was listed as running

**Found by** reading QEMU's source, which halts the machine and lives on at an internal error of KVM.

**Cause.** The supervisor trusted its own note that the machine ran, and read the monitor only during a command.

**Fix.** It asks `query-status` each second. A halted machine is first told to go on, which keeps its memory. Only if QEMU refuses is it ended, with its state and its last words as the reason, and the desktop boots again. A QEMU that leaves five checks unanswered, while no disk request holds it up, is reported as the desktop's trouble, and so is one that keeps halting.

**Test.** qemu/vitals_test.go. KVM's error itself was not tried: `-no-shutdown` gives the other state that QEMU will not leave.
