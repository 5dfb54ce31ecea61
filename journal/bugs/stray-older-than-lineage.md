# A backup that a restore had undone cost writes, if the lineage did not reach back to it

**Found by** a tester, who played upgrades and long histories in the simulation.

**How it showed.** A site was restored from Monday's backup. Later it restarted as one node was put back to Tuesday's. In every seed the desktop booted without acknowledged writes, or never booted, if

- the site had been upgraded from protocol version 3 in between, and its ledger had grown longer than Tuesday's by then, or
- either history had had a dozen starts of the whole site since they parted.

**Cause.** A lineage has three answers, and "older than I remember" was taken for "ancestor". The highest term then won, as before there were lineages.

**Fix.** Both places now ask what else rules an ancestor out.

| Copy | It cannot be an ancestor if | Why |
|---|---|---|
| A ledger | It has a later term, and ends before what the other has committed | Raft gives a later term every committed entry |
| A ledger | Its last branch began at a later date | An ancestor's began before all that the other remembers |
| A replica | Its term is later than `Rooted`, the desktop's when the lineage began | Any later term of this history is in the lineage, or has been followed by ten more |

Voters still decide between logs that diverge, and a replica is still discounted only if it is alone.

| Option | Why not |
|---|---|
| Let two old ledgers outvote one that has forgotten them, whatever the dates | Two nodes that are put back to the site's own past would then cost it the only current ledger |
| Compare a replica's term with the floor | A daemon that restarts writes in a later term and leaves the floor, so a stray fits in between |

**A wrong guess** was that a record has the term in which its disk is written. A restarted daemon raises that to the entry with which it joined. With the record's own term all three replicas were strays, and none was discounted.

**Second fix.** The date could be wrong, so a history with ten starts and a clock that was ahead still won. From protocol version 5 on, a ledger keeps every branch, which costs about 75 bytes for each start of a whole site of three.
A log of version 5 is therefore never an ancestor that another has forgotten, whichever release wrote that other.

A date now decides only between two logs of version 4, or between two that diverge and have one voter each. The second takes a third voter that is lost or put back too.
Keeping a fixed larger number would only have moved the limit. `stray.pml` does not model forgetting.

**Tests.** `TestAStrayFromBeforeAnUpgradeCostsNoWrite` and `stray_long_test.go` in the simulation, and `TestALogThatALineageOfVersion4HasForgottenMayStillDiverge`.
