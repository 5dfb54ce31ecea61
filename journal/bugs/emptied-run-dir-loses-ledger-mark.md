# An emptied run folder made a later restart pass for a restore

**Found by** a tester of the fixes.

**How it showed.** A node's `run_dir` was emptied. When its daemon later restarted while another node was down, the site had no quorum.

**Cause.** Since [two-old-ledgers-no-review](two-old-ledgers-no-review.md), a missing mark counts as one that has gone back. Only replicas put theirs back.

**Fix.** The ledger does so too.

**Cost.** One read of a file in memory each second.

**Test.** `TestAVoterWhoseMarksWereRemovedEarlierRestartsBesideOneThatIsDown`.
