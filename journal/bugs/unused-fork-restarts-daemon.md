# Two orders to recover one site ended a daemon

**Found by** one seed of 2,000 in the simulation, once the week's lease had shifted their draws.

**How it showed.** After a power cut, `site recover` reached two nodes half a second apart, the first of which had a slow disk. The site went on, and that node's daemon ended as if the voters had been restored.

**Cause.** Each node forced a log from the same index. A third took the second's log, but the first's term, since a census takes the highest that it sees. So its appends looked like the first node's own fork with another history.

**Fix.** A node whose fork has committed nothing takes a census on such an append, as it does when it is shown the other fork (X5). I rejected leaving that term out of the census, since a request for a vote carries it too.

**Test.** `TestAnUnusedForkGivesWayToAnotherThatHasTakenItsTerm`.
