# A second reading of the tests that sleep and the page changed, and of the turns at boots

The reader wrote none of this work. It covers every test and judge that existed at a13456c3 and has changed since.

## Tests that had become weaker

| Test | What had changed | What was done |
|---|---|---|
| `TestACrowdOfBootsOnASharedDiskThatTurnsSlow` | Its 15 lone nodes became five sites of three. That is truer to rush-hour.toml, and its limit is tighter. But the open bug kept only a milder load, which misses the limit by 40 ms, where the first misses it by 616 | The first load is back, unchanged, as `TestACrowdOfBootsOnUnrelatedNodesWhoseSharedDiskTurnsSlow` |
| `TestACrowdOfRebootsMakesNoWriteWaitLong` | Its numbers are the same, and it passes. But its bug left the known issues, and is cured [only near those numbers](#the-turn-at-a-reboot) | The turn has been taken out, so the test is as it was, and the bug is open |
| `TestWritesOutliveFailedSyncsAndAPowerCut` | A write had 3 s to be acknowledged, and got 33 | The old limit was luck: 4 of 150 seeds miss it, both at a13456c3 and now, and the median is 275 ms in both. `TestWritesSeldomStandStillThoughAllThreeDisksFailSomeSyncs` holds 56 of 64 plays to it |
| `TestLoadIsSteadyThoughChunksAreFarApart` | Its 10 s became 18, and followed a constant | Rates are held to 10 s again. Only the count of waiting moves needs 18, which is the price of their longer silence, and is now a fixed figure |
| `TestThePackageWorksOutsideTheCheckout` | The page's return brought back an old line that set `qemu_accel`, so `doctor` no longer ran on the settings that `init` writes | The line has gone again, and the test passes |
| `TestASiteThatIsRestoredWithItsKeysFromBeforeAnyOtherFindsTheOthers` | It now passes if both twins are held, and the manual was changed to allow that | The race is too rare to hold that test to. It is [an open bug](bugs/both-twins-held.md), with a script that forces it and asserts the earlier promise |
| `TestTimersFireInOrderUnlessTheyAreStoppedOrSetAgain` | It ended with the last timer that should fire, so a later one that had been stopped could fire unseen | It runs past them all again |

## Tests that are as strict

| Test or judge | Why |
|---|---|
| `TestAnOrderThatHasTimedOutMayStillLockANodeOut` | It shows that an assumption is needed, and promises nothing. 30 of its 32 seeds show that, and 31 did |
| `checkErasures` | Only one new script sets `forgottenOn`. It declares a site lost, which the promise of erasure excepts, and then itself asserts that every copy has gone |
| The simulation's `dozed` and `voided` | Only an order to sleep sets them, and only `sleepy` worlds draw one, so the old seeds draw the same numbers. `lostMemory`, `brokenPart` and `unrest` became stricter |
| The lab's `asleep` and `woke` | Both need `SleepAfter`, which the lab used to refuse |
| spin's `-m500000` | It is 50 times the default depth, and a search that reaches its depth still fails |
| `TestAViewerBeyondTheMostWaitsForItsPictureAndMayType` | It waits for a state, and asserts the same |
| `TestANodeThatSendsNothingFindsThatItHasLostOnlyItsWayOut` | It has its 10 s, and now starts from the worst moment |
| `TestListenChecksTheRoster` | Only its address differs |
| `TestAPlannedRestartOfADaemonHoldsNoWrite` | It crashed the daemon for a second, which is no planned restart and could never meet 500 ms. Its successor has the same limit, and covers the leader and a peer too |
| The two tests of what a user may call | They admit three new calls by name. An invented token is still refused all three, and a user's list must lack the other's desktop |

`TestALinkThatCannotCatchUpStillServesTomorrowAndItsSmallerLateMoves` follows two rules that were changed on purpose. On a swamped link the oldest move now gets its share after three days, where it did after one, and 50 late moves swamp a link by themselves. It has no fault, and a new test holds the second rule.

Two of the new excuses are wider than they need be, though they touch no older test.
A doze that ends before its process has paused leaves `dozed` set, so that desktop's next stop has no bound.
And the lab takes a long freeze for a failed doze if its cutover was aborted and the desktop was free to sleep.

## The one queue

No waiter can deadlock: none holds a place while it waits for another in the same queue, and one that gives up as its turn comes gives the place back.

**Bulk work could starve.** Awaited calls went first without limit, and could also fill the 16 reserved places, while a bulk call needs one of the first 64. With 128 running desktops and syncs of 50 ms, a reboot got no sync until they stopped writing. Nor would a repair have.
Bulk work now has a quarter of the places whatever waits. Promoting an old waiter would have let hung calls into the reserve. `TestRebootsGetTheirSyncsThoughRunningDesktopsKeepEveryPlaceBusy` fails without it. This was seen only in that model.

## The turns at boots

No host holds anything, since a turn is only a wait that each node works out for itself. A dead or paused host with a desktop yet to boot costs each heavy boot elsewhere half a second, until its failover. A node of 7abad894 takes no turns, and costs the same or the time for which its boots fill the disk.
Each boot waits two minutes at most, but a node's boots wait one after another.

**A stuck desktop kept its host first.** Hosts go by their oldest waiting desktop. While one waited for its image, say, its host booted all its others and never left half a second free. Another host's boot waited 58 s for those 98, in place of 0.6 s.
A host's place is now never earlier than that of the last desktop that it started. `TestAHostDoesNotKeepTheFirstTurnForADesktopThatItPassesOver` fails without that.

## The turn at a reboot

In the model each desktop writes 48 MiB, and the disk takes 40 ms for 4 MiB. The test's guests begin 50 ms after their start.

| Desktops | First write after | Longest wait with no turns | With them | The last starts after |
|---|---|---|---|---|
| 40 | 50 ms | 1,600 ms | 320 ms | 16 s |
| 40 | 150 ms, 250 ms or 1 s | 1,600 ms | 1,600 ms | 0.15 s |
| 70 | 50 ms | 2,800 ms | 560 ms | 30 s |
| 200 | 50 ms | 8,000 ms | 5,760 ms | 30 s |

So it helps only guests that write 2 MiB within 150 ms, which no virtual machine does. A large crowd gets both the delay and the long waits.
The manual said that a reboot waits while those before it fill the disk. It waits for any young desktop with a replica there, and a burst that takes 10 ms counts as filling, though the promises allow syncs of 50 ms.

On real nodes, a site of three had 60 quiet stand-ins and syncs of 15 ms. One more desktop booted and wrote 8 MiB a second, and then another host was killed. The runs took turns on four cores of a crowded machine, with data on a tmpfs.

| Its 20 desktops ran again after `failover_after` and | First run | Second |
|---|---|---|
| With no turns | 2.7 to 2.8 s | 2.1 to 2.2 s |
| With them | 2.9 s, and four after 7.0 | 2.3 to 2.4 s, two after 8.0 and three after 12.3 |

With six reboots on each node, or with desktops that each wrote 1 MiB a second, none waited.
**So the turn at a reboot is not worth its exception to the promise.** Its cost shows on real nodes, and its gain only in the model. It has been taken out, and `experiments/boots/reboot-turn.patch` keeps it.
The turns at other boots have a measured gain. Their cost beside that one writer was 9.7 s for the next create, in three runs of four.

## What the turns cost the tests

A probe in the daemon logged each wait that the turns add, which is what a test's margin has lost. The tests on real nodes were picked by a search for those that boot several desktops and write hard or slow a disk, with the crowds, sheets and upgrades besides. They ran on a crowded machine, with no race detector.

| | Boots | The longest wait for a turn | Reboots, of which none waited | Syncs that gathered | Their deadline |
|---|---|---|---|---|---|
| 71 tests on real nodes, which all passed | 316 | 190 ms | 37 | 0 | A minute for a boot, and 4 s after `failover_after` |
| The audit's random faults | 39 | 85 ms | 5 | 0 | The same |

That audit had four cores of a machine whose load reached 450, and broke its limits on waits. It passed in a run of CI half an hour later.
