# The tests that the core changed

The core took 129 lines out of 43 test files of c2c6de63, and two tests went by name. Somebody who wrote none of it read every such hunk, and every hunk that only adds lines inside an older test, since a line that turns a feature off loosens a test too.
Most edits follow a new signature or add a case. These did not.

## Made strict again

| Test | What it would have missed | Now |
|---|---|---|
| `TestAfterEachAbortNothingIsLeftButTheStandby` | It excused any goroutine under the mover's or the catalog's loops, and so a mover that is stuck | A loop is excused only while it sleeps, or is itself the top of its stack |
| `TestEveryCopyIsErasedInTime…` | A silent node that keeps a standby of a deleted desktop. That test's standby had become the off-site copy, which rightly stays | `TestADeletionNamesTheSilentKeeperOfAStandby…` has a third site, and the old assertions |
| `TestWhatEachFaultOfANodeCosts` | It ran with neither off-site copies nor moves ahead, which are the defaults | It counts stops and reboots with the copies too, and holds the morning's waits to the old limit with all the defaults |

## They stand

| Test | Why |
|---|---|
| The five other tests of `playMonday` | They count a link's bytes to within 1 MiB or 0.1%, in the same world as before the core. `TestAfterAnyEventsEveryDesktopEndsUpWithItsUser` and the months' floors play the defaults |
| `requireSound` | On a crowded link a copy ahead now hands over 160 ms before its end, and not 40. That is the scheduler's rule, and the test holds it exactly. Moves, and links that are not crowded, have the old bound |
| `TestALinkThatCannotCatchUp…`, `TestAFlowThroughAThirdSite…`, `TestAFileThatIsSavedAgain…` | No release had them, so they are looser only than their own first drafts. The first does record a change of the product: on a link that is half a day behind, a large late move is given its quarter of the link after a day, and not after four hours |
| `TestADesktopWhoseResizeARestoreHasUndone…` | Copying ahead is off only while the test arranges a later checkpoint. It is on again before the restore, and the assertions are the same |
| `TestNoRunBeatsItsBound` | It moved to the long tests, and holds both bounds now |
| `TestAPatchCostsItsBytes…` | A published patch no longer costs its bytes. Its successor is as exact |
| The deletions in the simulation and on real nodes | A deleted desktop keeps its off-site disk until its erasure, and each test names the site that has it |
| `TestAMoveThatWaitsGivesWayToARescue…` | It no longer waits for the alarm, which a quicker rescue can beat. Other tests of a hung disk still want it |
| `TestAMoveInsideTheSiteKeepsTheBaseForDiffs` | The scratch store that it checked is gone |

**One loss remains.** The simulation draws one more kind of fault, so the five seeds of `TestSeedsThatOnceFailed` may be other worlds than those that failed. That happens with every new message too, and is why a fixed bug has a script and not only a seed.
