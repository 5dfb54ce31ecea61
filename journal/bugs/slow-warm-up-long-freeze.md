# An emulated guest that is slow to get going has a freeze of over 500 ms

**Status** open, for cores that become crowded after READY, or are [slow throughout](far-guests-starved.md).

**Found by** a tester, once [the reported freeze](vm-freeze-too-short.md) included that time.

**How it showed.** In an audit on eight cores that ten daemons shared, 8 of 22 moves of a busy virtual machine reported freezes of 520 to 756 ms. Its pauses were 84 to 230 ms, and its console was silent for the rest. The stop is listed as a stall.

**Cause.** Without KVM, a new QEMU must translate the guest's code afresh. A cutover kept a fixed 100 ms free for that, and it can take several times as long on shared cores. It shows only after ownership has passed, when the move can no longer be abandoned.

**Fix.** There are two parts.

- From its restore until it is warm, the guest's processes and their session have a nice value of -10.
- The supervisor reads how long QEMU's threads worked and waited for a core while they loaded the devices, and scales the 100 ms by that. READY carries this forecast, and the source abandons an attempt that it does not fit with 40 ms to spare.
  Each attempt measures afresh, so a move arrives once the cores are free. The time that the load took was not used, since it would refuse every move to a slow machine.

These are six restores each of a busy guest on two cores, beside busy loops in sessions of their own. Times are in ms.

| Busy loops | Warm-up without the priority | Its forecast | Warm-up with the priority | Its forecast |
|---|---|---|---|---|
| 0 | 57 to 174 | 109 to 190 | 83 to 150 | 114 to 147 |
| 4 | 287 to 964 | 514 to 872 | 154 to 299 | 157 to 322 |
| 8 | 1,049 to 1,840 | 883 to 1,065 | 155 to 382 | 208 to 339 |

**What is left.** It is a forecast. With the priority it was up to 90 ms short. The 40 ms cover that together with the 50 ms that a RELEASE leaves unused unless it is relayed.
It also misses cores that are slow all along: with 45% of each taken away, 19 of 20 moves at 80 ms froze for 521 to 635 ms. No test slows the cores so.
Load that begins after READY is not seen at all, and once ownership has passed the guest cannot go back. A nice value of -20 would shield it nine times better, but would put it above its own daemon, which serves its disk and every other desktop's. That was not tried.
No priority can make the test below pass, since it stops the only process that may run the guest for 600 ms.
QEMU cannot carry translations over, and the guest cannot be run beforehand to make them. Faulting its memory in first [gained nothing](../qemu-guest.md#what-the-guest-feels-beyond-the-freeze).

**Cost.** Other desktops on the node yield to the guest for up to a second. A move to a crowded node has more abandoned pauses, and is refused after 20, where it used to arrive with a long freeze.

**Test.** `TestAnArrivingGuestSaysWhenItHasGotGoing` and `TestAWarmUpIsForecastByTheWaitForCores` in guest/qemu, and `TestASourceKeepsAGuestThatWouldBeSlowToGetGoing` and `TestASourceLeavesRoomForAWarmUpThatOutlastsItsForecast` in control/handoff.
For what is left, `TestAVirtualMachineThatIsSlowToGetGoingKeepsItsFreezeShort` in lab/e2e holds the new QEMU with a signal, and shows that the reported freeze counts that time.
