# One wrong time server erased deleted desktops

**Found by** the review of cf2d4c0.

**How it showed.** A site's clocks were four weeks ahead for ten seconds, or were put right after a deletion. A desktop that was to be kept for a week was erased within seconds.

**Cause.** Two nodes had to agree on the date, but they share a time server.

**Fix.** The deletion also holds the time that is left, and the leader counts that down by its monotonic clock, at least once an hour. Each command names the count that its node has watched, so none is counted twice. Moving the date on when a daemon sees a step was not enough: a machine can boot with the wrong date.

**Cost.** One entry an hour for each deleted desktop. An erasure is late by the time for which its site was down, and by up to an hour for each such outage or move. A deletion from before the upgrade trusts the date once.

**Test.** `TestNoStepOfAllOfASitesClocksErasesEarly` in the simulation.
