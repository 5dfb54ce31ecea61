# A reload with a port that was taken left no daemon, and exited with 0

**Found by** a tester of release 6.

**Cause.** The successor stopped the running daemon before it tried any address. It bound `metrics_listen` in a goroutine, after it had reported its start, and ended if that failed.

**The same elsewhere.** A successor that finds its ledger too old or too new also ends. That is what installing this release over 7abad894 would have done to every node. So would a plain restart with `metrics_listen` taken.

**Fix.** `errIfUnfit` tries each address and replays the ledger before the running daemon is touched. A daemon runs without `metrics_listen` while that is taken. The successor also drops its caller's folder and descriptors. See [stopping-and-reloading](../stopping-and-reloading.md).

**Test.** `TestASuccessorTakesOnlyPortsThatAreFreeOrItsPredecessors`, `TestEveryAddressOfANodesFileIsTried`, and on real nodes `TestAPlannedRestartOrReloadHoldsNoWriteAndNoConnection` and `TestARunningClusterIsNotUpgradedPastARelease`.

**Cost.** A reload replays the ledger once more, while the old daemon still serves.

**What is left.** A reload back to 9656ac03 on an upgraded site exits with 0 and leaves no daemon, since the successor is that release's code.
