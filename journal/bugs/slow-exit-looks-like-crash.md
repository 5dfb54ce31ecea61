# A power-off during a move could be taken for a crash

**Found by** a tester, from reading.

**How it showed.** A guest that powered off while its devices were being saved would boot again, if QEMU took over a second to exit.

**Cause.** The supervisor waited only that long for the reason of a failed command.

**Fix.** It waits 15 s for a QEMU that has hung up.

**Cost.** None.

**Test.** `TestAPowerOffIsKnownThoughQEMUIsSlowToExit`.
