# A desktop booted by itself from two restored disks

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** One node was off while a write was acknowledged, and the other two were put back. The desktop booted without the write, under an alarm that ended after a day.
If the two had recorded a cutover, their NOs settled it as STAYED, and the source resumed from its pause.

**Cause.** A failover that was `Doubtful` only recorded that. It could do no more, since two sound machines that restarted together were `Doubtful` too.

**Fix.** Rule Q2. A failover or a verdict of STAYED waits for `site recover` once two replicas are known to have lost what they had synced: they were damaged, emptied or declared lost, their files are copies, or their disks are behind their [logbooks](../logbooks.md).
A restart is never such a sign, so no power cut waits. The signs outlast further restarts: a copied folder gets a new imprint only once its replica is listed again.

Two cases still boot under the alarm, because an operator has chosen them: both nodes were declared lost, by a plan that named the loss, or every replica was restored, which is the runbook for a whole site.

**Cost.** A desktop with two bad disks waits for an operator even if the third has every write, which nothing can show. So does one whose files were copied, or given a new owner while no daemon ran, on two nodes that then restarted together.

**Wrong guesses.**

- A replica below the floor is no sign. It may only have been down at the last boot.
- Nor is an empty one. Four of 2,000 seeds waited for ever after one bad disk, since a node that was paused or full had never stored a new desktop's first record. So the logbook says up to which entry of the ledger a node had filled all its replicas.
- Nor is one that had itself unlisted only for want of its mark, as after a `chown` of `run_dir`. The ledger now records that difference.

**Tests.** `TestADesktopWithTwoRestoredDisksWaitsForAnOperator`, `TestASourceStaysPausedWhenTwoDisksHaveLostItsCutover` and `TestOneRestoredDiskAndOneThatLagsBelowTheFloorNeedNoOperator` in the simulation, `TestADesktopWaitsForAnOperatorOnceTwoDisksAreRestored` on real nodes, and `spec/putback.pml`.
