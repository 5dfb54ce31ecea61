# Two newer disks that are put back beside a running voter wedge their site

**Found by** a tester of the runbook for two old disks. 044f7a6 has it too.

**How it shows.** Two nodes are restored, and later both get their real folders back while the third stays on. The desktop stays down, and `site recover` refuses. Rebooting the third node cures it, and no write is lost.

**Cause.** Under L5 the two outvoted the third and kept their own log. The third took no census, and Raft never replaces what it has committed.

**Fix.** A census never leaves out the log of a voter that has stayed on. The replicas' terms then show that ledger to be old, and the newest disk boots. `spec/stray.pml` has no running node, so only the simulation checks this.

**Cost.** Entries that only the two had stay lost, as after any restore. Switching the whole site off first keeps them.

**Test.** `TestTwoNewerDisksArePutBackWhileTheThirdNodeStaysOn`.
