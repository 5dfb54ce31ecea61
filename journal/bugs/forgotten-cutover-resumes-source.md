# A source resumed after its destination's ledger had forgotten the cutover

**Found by** the fix for [two-bad-disks-boot-anyway](two-bad-disks-boot-anyway.md).

**How it showed.** A desktop ran at its destination, and no verdict reached the source. Two of the destination's nodes were then put back, and the third had never stored the attempt. The source resumed from its pause, without what was written since, even beside a desktop that had gone on to a third site.

**Cause.** A site answered STAYED about any attempt that it did not know.

**Fix.** Rule S5. The destination cannot tell an attempt that it never had from one that it has lost, but the source can: its ledger records that the attempt was accepted, before the pause. The destination keeps its last STAYED, and otherwise answers UNKNOWN.
A source whose accepted attempt is unknown asks every site, and gives the desktop up if one has it. Otherwise it waits for `site recover`, asks again, and resumes in a new epoch. NOs from two restored disks give UNKNOWN too.

**Rejected.** Recording RELEASE only after a long wait. A source whose host died first would have no record.

**Cost.** One more commit at the source in each attempt between sites, before the freeze. Both ledgers must be in protocol version 5.

**Tests.** `internal/lab/sim/forgotten_test.go` and `spec/forgotten.pml`.
