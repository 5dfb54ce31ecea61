# A request to move paused a healthy desktop

**Found by** a tester of the core, at 848fb23e.

**How it showed.** Site c was off and b had had a power cut, so b granted no site lease. A desktop at a stood still as soon as its move to b began, and stayed so after a cancel.

**Cause.** The source listed b as a standby without asking whether it held the lease that R10 then requires.

**Fix.** A site is listed, and sent anything, only while it or most sites are renewing their leases. Until then the move says why it is being retried, and in the end fails. Copies ahead take the same path.
At first that also held up moves for 20 s while only the site's leader was off the WAN, which `TestMovesArriveUnderAPartialCutOrARepair` showed. A node whose copy waits now renews the lease itself, and has its neighbours do so.

**Cost.** A first move to such a site waits, even a stopped desktop's.

**Test.** `TestAMoveToASiteThatGrantsNoLeaseLeavesTheDesktopRunning`.
