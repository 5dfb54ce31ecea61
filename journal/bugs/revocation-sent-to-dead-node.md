# A revocation was sent to a dead node five times running

**Found by** the simulation.

**How it showed.** A site with one node down heard of a revocation five seconds late, at seed 31 of a scripted test.

**Cause.** Each repeat went to a node chosen at random.

**Fix.** Repeats go round the site's nodes. Messages about single names still choose at random, since several in one round would keep a counter on the same node.

**Cost.** None.

**Test.** `TestARecoveredSiteIsToldOfRevocationsAgain`, which now runs 32 seeds.
