# A little jitter left a standby's memory on one node for two minutes

**Found by** running the real clusters while their daemons stood still for 20 to 100 ms about twice a second ([stalled-daemons](../stalled-daemons.md)).

**How it showed.** Tests that wait for the heir's copy gave up after their minute, with nothing in any log: `TestADrainStartsFromTheHeirsCopyOfTheMemory` in its one run, and `TestADesktopMovesInsideASiteOfTwoReleases` in all four.
Four more tests have the same wait.

**Cause.** A keeper puts its push off while `pace.Strained`, for two minutes at most. That rule was made for [a rush](../second-copy.md#the-rush-with-a-fault), where moves need the cores.
But one timer that is 15 ms late makes a daemon strained for about seven seconds. So a node on a shared host can be strained for good, with no move to give way to.
If the keeper was lost in those two minutes, the memory crossed the WAN again. Nothing else was at stake.

**Fix.** An heir that has no version of the memory waits 20 s at most, unless a move has ended at the keeper in the last 10 s or its port is slow. Later changes wait as before.
A longer wait in the tests would have hidden it. A higher threshold for strain would have changed every rush, which there was no time to measure.

**Cost.** In a rush whose moves end more than 10 s apart at a node, first copies now go after 20 s. They are still paced. No rush was measured with the change.

**Test.** `TestOnlyARushOrASlowPortLeavesMemoryOnOneNodeForLong` has the rule. Under the same stalls, each of the two tests above then passed ten runs of ten.
