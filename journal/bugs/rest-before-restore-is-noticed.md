# The simulation came to rest before a restore had been noticed

**Found by** the simulation, with seeds 3024, 3626 and 1000934 of `TestSeeds`, and 9012 of `TestFullSiteOutlivesOverlappingFaults`.

**How it showed.** A host's desktops were put back under its running daemon, and the reboot that followed broke a limit of 500 ms.

**Cause.** The first guess was that the node noticed too late. It noticed within 0.95 s in three seeds, and in 9012 as soon as its disk stopped hanging.
But the world had declared itself at rest in between, which takes back what a fault allows. Its list of what is still to be repaired lacked a replica whose files have been put back.
No quicker check could pass 9012. Only a host that runs on without a copy of its disk could, and D5 revokes it.

Seed 3024 also showed a fault of the product. A desktop could arrive on files that had been put back, and then rebooted. A node looks at 16 replicas a second, so on a full one that window was many seconds.

**Fix.** The world is not at rest while a node uses such files. No limit or allowance has changed, and a new test bounds the time to notice.
Each replica of an attempt looks at its files as the attempt opens, so the attempt fails and the desktop stays. A restore inside the attempt itself can still reboot it.

**Cost.** One `stat` for each of a replica's files in each attempt, before the pause.

**Test.** `TestTheWorldIsNotAtRestWhileAHostUsesFilesThatWerePutBack`, `TestAHostWhoseDesktopsArePutBackAsItRunsSoonFailsOver` and `TestNoDesktopArrivesOnFilesThatWerePutBackBeforeItsAttempt` in lab/sim.
The seeds are in `TestSeedsThatOnceFailed`. They were seen to pass without the look at the files too, since that makes other worlds of them.
