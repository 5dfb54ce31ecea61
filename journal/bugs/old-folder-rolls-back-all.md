# One data folder that was put back rolled back all three copies

**Found by** the review of cf2d4c0.

**How it showed.** A host's data folder was restored in place, and its daemon started without a reboot. It served the old blocks and copied them over both peers. A follower of the ledger that was restored so never joined again.

**Cause.** The witness proved that the folder was the same, and nothing proved that its content was. A writer never asked for a peer's position.

**Fix.** Rule D8: marks in `run_dir`, and a question to the peers before a restarted host writes. [marks.md](../marks.md) has the options. It covers the whole folder, `desktops`, the ledger, the spills, and `run_dir` with `data_dir`.

**Cost.** See that entry. The two new messages are part of protocol version 3.

**Test.** `internal/lab/sim/putback_test.go`. The simulation's random faults now put folders back and remove spills.
