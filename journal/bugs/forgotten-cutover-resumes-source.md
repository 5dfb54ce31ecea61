# A source resumes after its destination's ledger has forgotten the cutover

**Found by** the fix for [two-bad-disks-boot-anyway](two-bad-disks-boot-anyway.md).

**Status** open, and not yet attempted.

**How it shows.** A desktop runs at its destination, and no verdict reaches the source. Two of the destination's nodes are then put back, and the third never stored the attempt. The source resumes from its pause, without what was written since.

**Cause.** Q2 holds only an attempt that some ledger still has. Under S3, a site answers STAYED about one that it does not know.

**The fix to try.** A source that has long waited after RELEASE records that in its ledger, and says so as it asks. The destination keeps the epoch of its last STAYED, and answers any other that it has forgotten. Only `site recover` then closes the attempt.

**Test.** `TestASourceStaysPausedWhenTwoLedgersHaveLostItsCutover`.
