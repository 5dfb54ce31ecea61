# A host that lost its disk while its site had no quorum had its desktop's stop listed too short

**Found by** [the last outside check](../promise-check-of-release-6.md). It is open.

**How it showed.** One node of three was down when the host lost power, and the host came back with an empty disk. The desktop stood still for 9.1 s, and `desktop show` listed at least 2.6 s and at most 4.8 s.
That site's leader ran 7abad894, but the simulation shows the same with no such node: a stop of 14 s is listed as at most 4.4 s. No data is lost.

**Cause.** When a node joins with no date on its disk, `txn.join` takes it to have stopped at most 2.25 s earlier, since a longer silence would have had it marked down. With no quorum, nobody can mark it down.

**Why it is not fixed.** A true bound needs the time of the last entry before the gap, or the time at which a survivor lost its leader. The ledger keeps neither, and a new field in its state, in the hour before the release, was a greater risk than a figure that is too small.
The simplest fix is to keep the time of the last batch, and to let the slack reach back to it. That bound is loose on an idle site, but it is true.

**Test.** `TestARebootAfterAWipeWithNoQuorumIsListedWithBoundsThatHold`, which is expected to fail.
