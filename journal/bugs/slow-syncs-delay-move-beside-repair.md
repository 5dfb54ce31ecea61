# A move took four attempts while a node was repaired and the others' disks were often slow

**Found by** seed 5117810 of the simulation, one of 20,000 new ones. It is open.

**How it shows.** The move had not arrived after 8 s. Three attempts were abandoned, about 2.3 s apart, since the destination's two replicas had not both logged the cutover in time. The fourth was in its cutover. The desktop ran on, and nothing was lost.

**Likely cause.** In that world 30% of all disk jobs may be slow. With three replicas the cutover waits for the quicker two, which hides most of that. With one in repair it needs both of the others.

**Why it stays.** To wait longer would spend the freeze's margin, and one replica is too few. Quicker retries would pause the desktop more often.

**Test.** `TestAMoveArrivesSoonBesideARepairAndSlowSyncs`.
