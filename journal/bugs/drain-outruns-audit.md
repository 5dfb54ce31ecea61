# A drain was done before its node had verified the moves that left it

**Found by** two testers, of the core and of the operator's tools. No release had it.

**How it showed.** `node remove` locked a node out while it was still hashing a large desktop's memory. The move stayed unverified for good, under an alarm.

**Cause.** A drain asked its node only about copies of memory.

**Fix.** The drain of a node or a site also waits for each audit, and then for as long as a site that lacks the answer could take to ask again.

**Cost.** A drain ends up to half a second later, or 4.5 s after an audit that was waited for.

**Test.** `TestASourceIsNeededUntilItsMatchIsOnRecord` and `TestADrainIsNotDoneWhileAMoveIsBeingVerified`.
