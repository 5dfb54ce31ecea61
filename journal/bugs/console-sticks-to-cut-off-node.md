# The web console stayed with a node that had no quorum

**Found by** a tester, from reading. The fix of [status-sticks-to-cut-off-node](status-sticks-to-cut-off-node.md) had missed it.

**How it showed.** The node that served the console was cut off from the rest. The console showed that node's healthy site as having no quorum, and every other as silent, for as long as the cut lasted.

**Cause.** The page's watch of the sites is one long call, which such a node goes on answering.

**Fix.** While it relays a watch, `driftdesk console` asks that node every second whether it is ready. If it is not and another is, the watch is broken off, and the page's next calls go to the other.

**Cost.** One small request a second for each open tab. The page says for a second that its connection was lost. A site that has no quorum and that no other reaches is shown as silent, and `status` gives its alarms.

**Test.** `TestAConsoleGoesOnFromANodeWithoutAQuorum`.
