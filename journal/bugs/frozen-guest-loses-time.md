# A guest on the HPET loses time if its node is frozen

This bug is open. It is what [the fix for a lapsed lease](wan-cut-breaks-guest-clock.md) has left.

**How it shows.** QEMU and its supervisor were stopped by a signal for 44 s. The guest, on `clocksource=hpet`, was then 42.95 s behind, which is one turn of the counter's 32 bits. It stays so until NTP sets it.
It takes a freeze of over 21 s. After `failover_after`, 30 s by default, the desktop has booted elsewhere anyway, unless its whole site was frozen. Guests on the cycle counter, which is Linux's default, lose nothing.

**Cause.** Nothing could stop the machine's clocks before the freeze, so the guest reads the whole leap at once, and Linux drops each whole turn.

**Why it stays.** The supervisor can tell how long it was frozen, but not which clock the guest keeps its time by. To step both clocks by the lost turns would put a guest on the cycle counter ahead by as much.
To step only the HPET should have such a guest distrust its cycle counter. That has not been tried.
A guest that runs qemu-guest-agent is now told the time, after a freeze as [after a sleep](../waking-clock.md). One that does not is as it was, and after a sleep is behind by all of that.

**Test.** `TestAGuestsClockIsRightAfterItsNodeWasFrozenForOneTurnOfItsCounter`.
