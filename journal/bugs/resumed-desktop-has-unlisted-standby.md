# A resumed desktop had a standby that it did not list

**Found by** a tester of the core.

**How it showed.** A desktop got a standby while its source was in doubt about the cutover. Its new site was lost, and it resumed at the source. When that site was later cut off and declared lost, the desktop ran both there and at the standby's site, and both acknowledged writes.

**Cause.** R10 pauses a desktop only for the standbys that it lists. The resumed one kept its list from the pause, and only the lost site had the later one. A deletion missed that standby too.

**Fix.** A resumption is a recovery with the pause for its checkpoint, so it takes what other sites have recorded since (`ledger.Aftermath`). Every site answers the doubt anyway, and now says whether it has a copy. The desktop lists those that do, and tells them where it is. A forgotten cutover ends by the same code.

**Cost.** A site in protocol version 4 cannot say, so it is listed if it has heard of the desktop since the cutover.

**Test.** `TestAResumedDesktopIsPausedForAStandbyThatItGotAfterItsCutover`, and `spec/doubt.pml`.

**What 7abad894 left.** The bug remained at [a source in protocol version 4](declare-lost-resumes-old-state.md). A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
