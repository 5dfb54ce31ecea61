# A late `site recover` locked out nodes that were back

**Found by** the review of cf2d4c0.

**How it showed.** The node stood still during its survey. The other two came back and took writes. When it woke, it forced its old ledger and locked them out.

**Cause.** The plan was made from a survey of any age. Likewise a survivor that was merely slow for one second counted as gone, and a failover took the best disk after 300 ms, whichever had yet to answer.

**Fix.** The survey runs on the agent's loop, begins again after any gap of 500 ms, and forces the ledger in the callback that ends it. The order may give up only what its plan did. A node whose port takes connections is not locked out. A failover's leave names its epoch and the disks that it may do without.

**Cost.** `--yes` surveys twice, which takes a second more. A machine that hangs with its port open must be switched off first.

**Test.** `TestASurveyThatStoodStillBeginsAgain`, `TestRecoveriesAtRandomAfterAPowerCutLoseNothing` and `TestRecoverAfterAPowerCutWaitsForASlowSurvivor` in the simulation, `TestSiteRecoverLocksOutNoSurvivorThatIsSlow`, and `TestALeaveEndsWithItsFailover`.
