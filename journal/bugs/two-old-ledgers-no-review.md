# Two restored voters began no review while the third stayed on

**Found by** a tester of the core, at 848fb23e.

**How it showed.** a/3 was cut off, a/1 and a/2 were snapshotted, and a desktop moved to b. The two were put back. After `site recover`, or with no operator, the desktop ran at both sites for good.

**Cause.** A review began only if every node had restarted, although two voters can lose a committed entry.

**Fix.** A census that finds most voters starting begins a review, and a branch of the ledger. A process that has lived through it on another node stands still until the review would let it boot. A ledger whose mark has been removed now takes a census, as D8 said.

**Cost.** When two voters reboot together, the site's desktops wait for the other sites, their witnesses or `--not-restored`, as after a power cut. They keep their memory.

**A later fix.** A process on the third node still ran for a moment before the review began, if the two were restored without a reboot. A census now says that its sender's ledger may be old, and the third lets nothing run until one of two such voters has joined.

A node that is no voter missed that census if it returned between the voters' election and their join. Its process ran for a moment, and a write that had been in flight was acknowledged on the old replicas.
Such a leader now marks the barriers that it confirms until it has joined, and a node that gets one lets nothing run for a lease. No write is acknowledged without the node's lease. I had expected only the first fault, and the test showed the second.

**What is left.** In the simulation, entries that reach the third late, after the two are back, leave it ahead of them and out of step.

**A fault of the checker.** Seed 29 of the first test failed C5. The held copy took a higher epoch in a failover, and the simulation took it for the real desktop, though it never ran. It now passes over a held copy that is behind.

**Test.** `TestANonVoterThatReturnsAsOldVotersElectALeaderRunsNoStaleCopy`, `TestTwoVotersThatForgetADepartureRunNoStaleCopy`, `TestADesktopKeepsItsMemoryWhileTheOtherVotersRebootTogether` and `spec/voters.pml`.
