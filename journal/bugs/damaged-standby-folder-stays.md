# A folder that nothing needs can stay on a node

**Found by** the simulation, at seeds 703212, 703372, 704238 and 707318 of a run of 20,000 from 700000.

**How it shows.** Thirty seconds after the last fault, a node still has the folder of a desktop of which it is no replica. It takes disk, and may hold a user's old data. No copy is lost.

**Cause.** Only seed 703372 was read. A standby's replica is found damaged as its daemon starts, and the site gives the standby up 13 ms later. Why the folder is then neither removed nor set aside was not traced.

**Status** open, and no fix was tried. By the code, the daemon's next start sweeps it.

**Test.** `TestADamagedReplicaOfAStandbyThatIsGivenUpIsRemoved`. It plays that seed, so a change to the simulation's draws can hide the bug without mending it.
