# Nodes that were suspended together vouched for each other

**Found by** the review of 044f7a6, by reading.

**How it showed.** In the simulation, a stale desktop's node was told that it could send outwards, by a neighbour whose clock had stood still too.

**Cause.** Any one node's answer was enough, and that node judged its own lease by its own clock.

**Fix.** It takes a majority of the voters, among whom the asker may be.

**Cost.** None in a site of three. A host that does not vote waits for two answers in place of one.

**Test.** `TestNodesThatAreSuspendedTogetherDoNotVouchForEachOther`.
