# A disk that hung held its desktops' writes for ever

**Found by** the review of cf2d4c0.

**How it showed.** The host's syncs never returned. After 32 MiB more, writes waited without limit beside two healthy peers. The drain paused the desktop once a second and never moved it, and `desktop show` said "running".

**Cause.** Only an error counted as a failing disk. A cutover waits for the writes in flight, and those waited for room among the spills.

**Fix.** Rule X8. A desktop that is paused for a move may spill 32 MiB more, so the move succeeds. The drain begins as soon as requests have waited 3 s for the host's disk alone, and not after 30 s.
If no move makes progress, the host resigns after `failover_after`. A read that never returns counts too, unless the whole site's disks are slow. The host tells the ledger what the desktop waits for, which is an alarm, and makes the desktop "held".

**Cost.** Up to 128 MiB more of `run_dir`. A read takes a lock twice. One ledger entry when a long wait begins, and one when it ends.

**Test.** `TestADesktopWhoseHostsDiskHangs` and `TestDisksThatAllHangRebootNobody` in `internal/lab/sim`.
