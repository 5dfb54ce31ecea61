# Two restored voters began no review while the third stayed on

**Found by** a tester of the core, at 848fb23e.

**How it showed.** a/3 was cut off, a/1 and a/2 were snapshotted, and a desktop moved to b. The two were put back. After `site recover`, or with no operator, the desktop ran at both sites for good.

**Cause.** A review began only if every node had restarted, although two voters can lose a committed entry.

**Fix.** A census that finds most voters starting begins a review, and a branch of the ledger. A process that has lived through it on another node stands still until the review would let it boot. A ledger whose mark has been removed now takes a census, as D8 said.

**Cost.** When two voters reboot together, the site's desktops wait for the other sites, their witnesses or `--not-restored`, as after a power cut. They keep their memory.

**What is left.** A process on the third node may run for a moment before the review begins, if the two were restored without a reboot. In the simulation, entries that reach the third late, after the two are back, leave it ahead of them and out of step.

**A fault of the checker.** Seed 29 of the first test failed C5. The held copy took a higher epoch in a failover, and the simulation took it for the real desktop, though it never ran. It now passes over a held copy that is behind.

**Test.** `TestTwoVotersThatForgetADepartureRunNoStaleCopy`, `TestADesktopKeepsItsMemoryWhileTheOtherVotersRebootTogether` and `spec/voters.pml`.
