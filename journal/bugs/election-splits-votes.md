# Followers split their votes when their leader resigned

**Found by** `TestElectionTakesUnderASecond` on other seeds than CI's: 4 of 600, all with a leader that can speak and not hear.

**Cause.** Such a leader takes up to 700 ms to step down, and then tells both followers at one moment. Each stood after a random wait of up to 200 ms. With a slow sync between a candidacy and its request, both could stand, and the second round passed the second.

**Fix.** After a resignation voters stand in the order of their IDs, 150 ms apart. No trace showed the split itself, since the simulation does not print Raft's messages, but 7,500 plays then passed.

**Test.** The same, with `-plays 2500`.

**Cost.** If the first voter's log is the shorter, the election takes 150 ms where it took 100 on average.

## A second script that failed by chance

`TestAWaitForTheNewHostsLeaseCountsInTheReportedFreeze` failed in 7% of plays, and that was the script's error. It paused a daemon for one lease by the world's clock. A node's clock may be 5% slow, so a lease that was asked for just before the pause still held. It now waits by that node's clock, and passed 2,000 plays. A first guess, that the world's `run` ends early, was wrong.
