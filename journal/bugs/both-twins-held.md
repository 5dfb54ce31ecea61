# Both copies of a desktop can be held

**Open.**

**How it showed.** `TestASiteThatIsRestoredWithItsKeysFromBeforeAnyOtherFindsTheOthers` failed once on a crowded machine. Both sites said that neither copy could be used, where the manual had promised that the other one goes on.

**Cause.** Each site hears that the other's copy is not held, and holds its own. [twins.md](../twins.md#both-copies-can-be-held) has the order of events, and what might fix it.

**Cost.** Nothing is lost, but a desktop whose site had no fault stands still until an operator chooses.

**Test.** `TestOneOfTwoTwinsThatFindEachOtherAtOnceCanStillBeUsed` in the simulation, which forces the race. The test on real nodes cannot, so it takes this outcome too.
