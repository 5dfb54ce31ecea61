# A desktop was handed to a process that had hung

**Found by** a tester of the core.

**How it showed.** A preloaded stand-in had been stopped for 10 s. The move into it reported a freeze of 9 ms, and the desktop never ran again.

**Cause.** The daemon fills and hashes that memory itself, and before READY it asked only an emulator anything.

**Fix.** A stand-in must answer a request before READY too. If it does not, the desktop resumes at its source. After 5 s the process is killed, and the move goes on with another.

**Cost.** One wake of that process in each freeze.

**Test.** `TestADesktopIsNotHandedToAProcessThatHangs`, which failed before.
