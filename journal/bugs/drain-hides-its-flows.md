# A drain did not always say that it would end flows

**Found by** reading, during [a second trial of guests' flows](../guest-flows.md#a-second-trial).

**Cause.** Only the commands' view of a drain gave the count, so the console did not, nor a `node remove` that had nothing to wait for. A node that did not answer was shown as holding none. One that was down or sick was not asked, though holders outlive a daemon, so `--wait-flows` could end early.

**Fix.** The count is one of the drain's cautions, which every view shows, and another names each node that has not answered. A node counts until it is gone. `node remove` says how many flows it has ended.

**Test.** `TestADrainCountsItsFlowsOrSaysThatItCannot` and `TestARemovalWaitsForFlowsIfAskedAndSaysHowManyItEnds`.
