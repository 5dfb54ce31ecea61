# A stale QEMU computed past its lease

**Found by** a review of 044f7a6.

**How it showed.** With its supervisor hung, QEMU ran for 200 ms after its lease had ended. If something then woke it, it ran on without limit.

**Cause.** [The backstop](qemu-outruns-its-lease.md) left the end of the lease to the supervisor, and stopped QEMU only once. It also heard of a resume only after QEMU had.

**Fix.** Both use one rule: from 200 ms before the lease ends, stop QEMU every 20 ms. The backstop is told before QEMU is resumed.

**Cost.** A virtual machine whose node cannot renew its lease stands still 200 ms sooner, and its recorded stall leaves that out.

**Still open.** When a paused node wakes, QEMU computes until either process next runs. It can reach no disk, user or network.
A timer inside QEMU would be sooner, but only `ptrace` can set one, at each renewal, and a SIGCONT discards its signal.

**Test.** `TestQEMUStopsBeforeItsLeaseEnds` and `TestAStaleQEMUThatIsWokenWithoutItsSupervisorStopsAgain`. `TestAStaleQEMUThatWakesBeforeTheRestOfItsNodeStops` shows what is open.
