# A desktop in doubt resumed in its old epoch after it had run at a lost site

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** The destination was cut off as ownership passed, ran the desktop, and was then declared lost. The source resumed from its pause, in a lower epoch and without those writes. It did so even if it had missed the order, so that no plan had named the desktop.

**Cause.** R6 closed the attempt as STAYED on any news of the loss.

**Fix.** The desktop stays paused, under an alarm, until an operator has accepted a plan of `site declare-lost` that gives up its writes, and the lost site's lease has run out. Its process then takes an epoch that is 2^20 higher. It ends its users' sessions, since their clients may have seen what it has lost.

| Option | Why not |
|---|---|
| Acknowledge nothing at the destination until the source has recorded MOVED | It adds a round trip and a commit to every move's first write, and a cut would then hold both copies. The writes that it saves are ones that it never let happen |
| Reboot the desktop in a new epoch | It would lose its memory too, although the cutover may never have arrived |

**Cost.** If the source's site missed the order, it must be repeated, and recoveries wait until then. A guest process that 044f7a6 started does not end its sessions, so a `connect` that had reached the lost site must be started again.

**Test.** `TestADesktopThatHasWrittenAtALostSiteWaitsForLeaveAndResumesInAHigherEpoch` in the simulation, and `connect_doubt_test.go` on real nodes.

**What 7abad894 left.** A source whose ledger is in protocol version 4 resumes as before. Every node of such a ledger must apply the resumption as 044f7a6 does. A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
