# A move stopped a guest's timers for 20 s

**Found by** a tester of the clients.

**How it showed.** A guest on `clocksource=hpet` had lost 23 s while its daemon hung in a pause. After the next move `sleep 1` took 20 s, and its clock was 43 s behind for good.

**Cause.** A load made up all lost time in one step. Linux reads 32 bits of the HPET, which wrap in 43 s, and takes a step of over half that for one backwards.

**Fix.** One load makes up at most 15 s, and the rest is carried to later ones. That leaves 6 s for which the guest may have been idle. QEMU's clocks can be set only by a load, so one move cannot make two steps.

**Still open.** After a longer loss the clock stays behind until further moves, or NTP. A step of 2 s would also suit `acpi_pm`, but would take four moves for 8 s. A guest that chooses that source can still have its timers wait for up to 2.3 s.

**Test.** `TestALongLossIsMadeUpInStepsThatNoGuestTakesForAStepBack`, which failed before.
