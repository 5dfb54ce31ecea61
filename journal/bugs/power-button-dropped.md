# A press of the power button could be dropped

**Found by** a tester, from reading.

**How it showed.** It did not, since `desktop stop` presses again every 5 s. A shorter `--timeout` could blame a guest that had never been asked.

**Cause.** The supervisor skipped the press while QEMU's monitor was in use, and answered all the same.

**Fix.** The request stands until the monitor is free.

**Cost.** None.

**Test.** `TestAPressOfThePowerButtonWaitsForTheMonitor` in guest/qemu.
