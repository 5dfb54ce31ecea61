# A long pause left a guest's clock behind, and its timers crawling

**Found by** a tester, at 7abad894.

**How it showed.** A guest on `clocksource=hpet` was paused for 33 s by the lease between sites. Its clock then stayed 43 s behind, and `sleep 1` took 8 to 13 s. In a guest on the cycle counter, a pause of 280 s had systemd's watchdog kill udevd.

**Cause.** The fence stops QEMU by a signal, so the machine's clocks ran on. Linux reads 32 bits of the HPET, and takes a leap of over 21 s for a step back.

**Options.** A guest can only be given the time in short steps, faster than it passes. So the clocks must stop with the guest, and then be set many times.

| | Why not |
|---|---|
| Only stop the machine through the monitor | The timers are then right, but the clock stays behind, also on the cycle counter, where it had been right |
| Let the guest run briefly every 15 s | It would run without a lease |
| Take the HPET away | Running guests have it, and Linux would fall back on a counter that wraps in 5 s |
| `xen-load-devices-state`, with a stream of only the clocks | Tried. QEMU 7.2 aborts, on an assertion in `yank_unregister_instance` |
| `loadvm` from a scratch image | Not tried. It resets the machine first, while the RAM is left out of the snapshot |
| A new QEMU for each step | A move's freeze for every few seconds |
| Write the two words that a load would | Chosen |

**Fix.** An emulated machine is stopped through the monitor 100 ms before the signal. Once it has lost half a second, for any reason, the supervisor stops it, adds up to 2 s to both clocks in QEMU's memory, and resumes it, until they are right.
Writing into another program is the part to distrust. It is done only while the monitor calls the machine paused, only inside the exported variable `timers_state`, and only to words that were seen to equal what a save had just written. If that variable is missing, the machine is not stopped ahead of the signal either.

- The step was 15 s. Linux may be idle for 19.1 s of the 21.5 s, which leaves 2 s.
- The next step waits until QEMU's threads are idle or have had 25 ms of a core, so a starved guest meets no two as one.
- QEMU drops input while the machine is stopped, so the screen's relay waits. A step between a key's press and its release would repeat the key, so none is made near a stroke.

**Cost.** An hour's loss took 53 s to make up in a guest that started ten programs a second, on either clock, and it ended within 31 ms. A lapsed lease stops a guest 100 ms sooner.

**What is left.** Nothing can stop the clocks if QEMU or its whole node is frozen from outside. Nor can the loss be made up afterwards, since only guests on the HPET have had it.

**Tests.** `TestAGuestsClockIsRightAfterALapseOfOverHalfItsCounter` and `TestOneMoveMakesUpALongLoss`.
