# A move stopped a guest's timers for 20 s

**Found by** a tester of the clients.

**How it showed.** A guest on `clocksource=hpet` had lost 23 s while its daemon hung in a pause. After the next move `sleep 1` took 20 s, and its clock was 43 s behind for good.

**Cause.** A load made up all lost time in one step. Linux reads 32 bits of the HPET, which wrap in 43 s, and takes a step of over half that for one backwards.

**Fix.** At first one load made up at most 15 s, and carried the rest to later ones. So after a longer loss the clock stayed behind until further moves. The supervisor now makes up the rest while the guest runs, as [wan-cut-breaks-guest-clock](wan-cut-breaks-guest-clock.md) tells.

**Tests.** `TestALongLossIsMadeUpInStepsThatNoGuestTakesForAStepBack` and `TestOneMoveMakesUpALongLoss`.
