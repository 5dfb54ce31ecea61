# Choosing a twin undoes an assignment of the other

**Found by** [following the runbook](../restores-by-the-runbook.md) on real daemons. **Open.**

**How it shows.** Every site is restored, and a desktop is then given from ann to bob. One site is restored again, to a time when it had that desktop, and an operator chooses its copy.
The desktop is ann's again, and her old token opens it. Nothing says so. She sees none of bob's work, which is on the disk that was set aside.

**Cause.** A restored ledger repeats a handover only for a desktop that has no twin, and a choice takes over nothing from the copy that loses.
An assignment that is ordered once the twins are known is refused for this reason, but that cannot help one from before.

**Why it is not a line's fix.** Nothing orders the assignments of two histories, and giving the chosen copy to bob would show him a disk that was never handed to him. So the choice should leave the desktop to nobody if the copies' users differ.
A twin's answer does not carry its user yet, and a site that is silent or lost gives none.

**Test.** `TestChoosingATwinLetsNoUserInWhoHadLostTheOther`.
