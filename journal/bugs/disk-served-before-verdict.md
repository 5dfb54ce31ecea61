# A disk could be served by the record from before its desktop arrived

**Found by** a tester, from reading.

**How it showed.** It did not. The API passes on only a resident's disk, so the desktop would have to leave and come back between that check and the next.

**Cause.** Between OPEN and the verdict a node owns the desktop while its record is still the standby's, which does not say that a guest runs.

**Fix.** A disk is served only by a resident's record of the epoch that the node owns.

**Cost.** None.

**Test.** `TestADiskIsNotServedByTheRecordFromBeforeItsArrival` in host/machine.
