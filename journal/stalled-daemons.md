# The real clusters, with daemons that stand still now and then

CI failed `TestASiteThatIsShortOfDiskRefusesBeforeItRunsOut` in a stage during which its host withheld most cores, and the reason was cut from the output.
The questions were whether that test has a race, and which other tests fail for an order of events and not for a length of time.

## Method

Each daemon and each QEMU was dealt to one of twelve freezer groups, and the test with its commands had a thirteenth. Each group was frozen for 20 to 100 ms, at random and on average every 0.5 s.
So one node is late while the others go on, which changes the order of events and seldom adds up to 500 ms. [`experiments/steal`](withheld-cores.md) does the same by threads, and is the tool to use.

A CPU quota was tried first. It stops all of a cluster at once, so it changes no order, and finds only that a starved cluster is slow.

Seven or eight tests ran at once on seven cores. For the first 200 or so, other work also had a share of those cores, and daemons were absent for up to 1.3 s. That was far harsher than was meant.

## The test that CI failed

No race was found, and the test is unchanged.

| Conditions | Passed | How it failed |
|---|---|---|
| No stalls | 20 of 20 | |
| The stalls above | 30 of 30 | |
| The same, with its orders forced: up to 1.2 s with no byte free, up to three more creates at once, and random waits between its steps | 48 of 48 | |
| A quota of 0.45 to 0.9 cores, on a busy machine | 10 of 12 | A write waited 601 ms, and another 618 |
| A quota of 0.2 or 0.3 cores | 0 of 8 | In six the last move did not arrive in a minute, and in two the first command timed out |
| `steal`, withholding 62%, which matches CI's record | 6 of 6 | Freezes were up to 363 ms |
| `steal`, withholding 75%, beside other tests | 3 of 4 | The last move did not arrive in a minute |

A host that lacks CPU rightly begins no pause, so the last move waits. That, or a write that waited over 500 ms, is the likely reason in CI. It is an inference, since the output is gone.

Three guesses were wrong.

- **A standby gets to south before the disk is crowded,** so that the move is accepted. An off-site copy comes two minutes later at the earliest.
- **A create slips in before the ledger knows,** and its replica makes south/2 sick. Such creates do happen, even onto south/2, and do no harm.
- **The moment with no byte free marks south/2 down.** It did not in 48 runs.

One way remains by reading alone. A node that is marked up again has its free space forgotten until it next reports, within a second, and a copy may be placed on it meanwhile. That needs a silence of 1.2 s first.

## The other tests

Each of 415 tests ran once, and 390 passed. Then 24 tests of guests ran three at a time, with stalls a third as often, and 23 passed. That included all but one of those whose moves had failed for want of cores.

| Failure | Cause | What was done |
|---|---|---|
| Two tests waited in vain for an heir's copy | [The product put it off for two minutes](bugs/second-copy-put-off.md) | Fixed |
| "The cutover never came to the step", at `send No` | The test held OPEN for 150 ms, and NO needs both peers to have waited 50 ms. One peer that was 100 ms late let the cutover through | It also holds OPEN until a peer has said NO, for 500 ms at most. 36 such cutovers then passed under stalls |
| `TestMovesOverLinksThatOutrunZstd` | The return must send under half of the first trip, but its bytes grow with the time away. The ratio was 0.35 without stalls, and 0.46 to 0.60 with them | The desktop has 16 MiB in place of 2, and the ratio is 0.05 to 0.17 |
| `TestAUsersConnectionWakesAGuestThatHasSuspendedItself` | The guest's kernel crashed, as told below | Its card is down while it suspends |
| "It runs on two nodes", in `TestALinuxGuestOutlivesFaults` | The emulation. The test reads the state `T`, and a stopped process shows `D` while it is frozen | Nothing |

### A guest that crashes as it wakes

An SSH connection to the suspended guest hung for a minute. I first suspected a lost tap of the wake key. A loop of suspends, with the kernel's messages on the console, showed a general protection fault in `kmalloc` as the virtio drivers resumed.
Several guests had also printed `Unexpected TXQ (0) queue failure: -5`. The test connected at the moment that the guest began to suspend, so its card was sending while the driver freed its queues.

| Linux 6.1.197, under stalls | Suspends | Crashes |
|---|---|---|
| Connecting at once | about 140 | 4 |
| Connecting a second later | 143 | 0 |
| Connecting at once, with the card down | 149 | 0 |

That points at `virtio_net`, though its source was not read. A user's guest with that kernel can meet the same crash if it suspends under traffic, and nothing outside the guest can tell that a suspend has begun.
A wait for the kernel's own word that it sleeps would have been simpler, but this kernel has no `pm_debug_messages`.

### Misses of time

These are left as they are. `tools/ci/needs.go` gives five more of them extra cores, which keeps neighbours away and cannot help against the host.

| Test | Limit | Under stalls |
|---|---|---|
| `TestTheFreezeHoldsThroughAFaultWithTheSlowestSyncsAndPath` | 500 ms | **513 and 603** |
| `TestWaitingStandbysCostTheirLinkLittle` | 100 bytes a second | 79, **131** and **314**, and 77 to 83 with none |
| `TestUnchangedStandbysCostTheirLinkLittle` | The same | 79 |
| `TestTheFreezeHoldsWithTheSlowestSyncsAndPathThatArePromised` | 500 ms | 432 |
| `TestRestartingEveryDaemonOnANewBinaryRebootsNoDesktop` | 500 ms | 384 |
| `TestAfterEachAbortNothingIsLeftButTheStandby` | 500 ms | 356 |

The 314 is as much as one burst of 29 kB, which another run had before its count began. That is probably a scheduler forgetting a flow after 300 ms and letting a standby open its session, which is right.

These failed only while the cores were also overbooked.

| Test | How |
|---|---|
| `TestMovesGoOnWithinTwoSecondsOfTheirSchedulersDeath` | 2.05 s |
| `TestAPlannedRestartOrReloadHoldsNoWriteAndNoConnection`, `TestMovesArriveWhileANodeIsOffTheWAN`, and three tests of the lab | Writes waited 500 to 820 ms |
| `TestNothingOnTheWireGrowsWithUnchangedMemory`, `TestAStandbyOutlastsAnyOneNodeAndIsMendedInsideItsSite` | A move that took 25 to 35 s sent too many bytes |
| `TestAnUpgradeFromTheLastReleaseRebootsNoDesktop`, and nine tests that move a virtual machine | A move waited for cores for a minute, or was refused |

With the fixes, all of `TestAFaultAtEveryStepOfACutover` passed under stalls, in one run. The other packages' external tests were not run so.
