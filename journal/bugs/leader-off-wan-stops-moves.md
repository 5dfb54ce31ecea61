# One node off the WAN, or two that lose each other, closed a site to moves

**Found by** testers of bd0bd81.

**How it showed.** The ledger's leader lost its route to another site, and no move from there began. Or two nodes lost each other while both reached the third, and four moves of six were refused. Neither had an alarm.

**Cause.** Every part took a node that holds its lease to be within reach of all others. A sender needs the far scheduler, which is the leader. A keeper needs both peers, and RELEASE needs all three.

**Fix.** The transport goes [through a third node](../detours.md), and the node that has the fault tells its ledger, for an alarm.

**Later.** A random seed with a cut that no detour mends hit a source that was both host and leader, just before RELEASE. Only the leader asked for the verdict, so the desktop stayed paused for as long as the cut. The desktop's replicas now ask too, a second later. `TestAVerdictIsFetchedThoughTheSourcesLeaderIsOffTheWAN` checks that.

**Test.** `TestMovesArriveWhileANodeIsOffTheWAN` and `TestMovesArriveWhileTwoNodesHaveLostEachOther` on real nodes, and the simulation's rounds under a partial cut.
