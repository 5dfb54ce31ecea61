# A node that was put back together with its marks could lose writes

**Found by** the author of the fix that it limited, from reading.

**How it showed.** A host's `data_dir` and `run_dir` were both restored with no reboot, one peer was behind, and the other was silent as the daemon started. Acknowledged writes were lost, with only one old disk.
The tests then showed three siblings. A peer that was restored so stayed listed, and spoke for the host's writes in a failover. A ledger voted at once. And removing the marks did the same as restoring them.

**Cause.** The [marks](../marks.md) that would show the restore had gone back too, and were believed.

**Fix.** A mark holds an imprint of its own file, which a copy cannot keep true. One that does not fit, or is missing, vouches for nothing: a host waits for all its peers, another replica has itself unlisted, and a ledger whose mark is a copy takes a census.
The first fix still believed only a peer that had later writes of this node's own. Seeds 151, 393, 430 and 990 of the new random faults restored a host to when it was a peer, so now any later write unlists it.
Waiting for both peers at every restart would also have closed it, and would have stopped writes whenever a daemon restarted while a peer was down.

**Cost.** Two readings of the clock for each write of a mark. After `run_dir` has been restored, relabelled or full, a host's next daemon waits for a peer that is down, under an alarm.

**Test.** `TestAHostPutBackWithItsMarksLosesNoWriteWhileItsCurrentPeerIsSilent` and the others in `internal/lab/sim/marks_test.go`, and `TestAMarkThatIsCopiedBackSaysSo` on real files.
