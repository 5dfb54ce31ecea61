# A slow disk was said to have lost acknowledged writes

**Found by** the review of cf2d4c0.

**How it showed.** A desktop that was stopped and started on a slow disk failed over, because "its node's copy of the disk was damaged".

**Cause.** The floor was compared with what the host had synced. A term's first record can become the floor while it is only in a spill.

**Fix.** The floor is compared with what the host holds, spills included.

**Cost.** None.

**Test.** `TestStoppingAndStartingOnASlowDiskCallsNothingDamaged` in `internal/lab/sim`.
