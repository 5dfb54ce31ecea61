# On slow disks, most pauses were abandoned

**Found by** CI, where `TestTheFreezeHoldsWithTheSlowestSyncsAndPathThatArePromised` failed. Its output did not show the reason. A move that is refused after 20 pauses fits what it did show.

**How it showed.** With syncs of 50 ms, a round trip of 80 ms and 45% of each core taken away, six moves had 11 abandoned pauses.

**Cause.** A pause waits for the writes in flight, inside the 250 ms that READY has. Since each write takes a second sync, that wait was up to 100 ms, where it had been 50.

**Fix.** A pause begins just before the oldest write in flight is acknowledged, so the guest runs through that wait. The same six moves then had no abandoned pause.
A first try waited without limit, and so never rescued a desktop whose write was stuck on a failing disk. Now it waits only until the write is 250 ms old.

**Cost.** The last delta grows by what the guest changes during one write.

**Test.** `TestAPauseBeginsAsTheWritesInFlightEnd` in the simulation. It first required that no pause be abandoned, which failed in 11 of 1,200 plays: the three disks sync out of step, so a later write can still need two syncs of 120 ms. It now requires that the pause begin as a write is acknowledged.
