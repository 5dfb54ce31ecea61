# A leader whose disk had failed kept its vote

**Found by** a tester of the core.

**How it showed.** In a site of five, the leader's file system failed. When another voter crashed much later, the ledger stopped, beside two idle spares.

**Cause.** A leader never replaces itself as a voter, and did not hand over for disk errors.

**The fix.** A leader that is unfit to vote, for any reason, hands over.

**Cost.** One change of leader.

**Tests.** `TestALeaderWhoseDiskIsOutLosesItsVote`.
