# `site recover` woke saved memory that had been used

**Found by** a tester of release 6.

**How it showed.** A node that held a sleeper's memory was off while the desktop woke and was stopped. The other two nodes were lost, and the site was recovered from the first. The desktop woke with the old memory, though the plan had said that it would lose it.

**Cause.** `Restart` gave up no save. It also marked the ledger as old, after which later proof did nothing.

**Fix.** A recovery that locks nodes out, or goes on from a blank or restored one, [goes back](../going-back.md) like a restore. Any other keeps its sleepers until there is proof, and the plan says which.

**Cost.** None beyond what the plan had already said.

**Tests.** `TestASiteGoesBackAlikeOnEveryKindOfEvidence`, `TestAPowerCutIsNoGoingBack` and `TestThePlanSaysWhetherASleeperKeepsItsMemory`.
