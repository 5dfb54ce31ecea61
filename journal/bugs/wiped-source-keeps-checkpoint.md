# A source whose replica was wiped offered an empty disk as a checkpoint

**Found by** a tester, from reading.

**How it showed.** The source's replica was found damaged, and begun again, while its cutover was in doubt. When the verdict came, the node asked the site to keep that empty disk as the one that the desktop had left with.

**Cause.** It took whatever its replica held as the attempt closed.

**Fix.** Only a replica that is still listed gives a checkpoint. No replica is listed while an attempt is open, so one that is has stayed as it was at the pause.

**Cost.** That site has no checkpoint of the departure.

**Test.** `TestASourceWhoseReplicaIsWipedInDoubtKeepsNoCheckpointOfThat`.
