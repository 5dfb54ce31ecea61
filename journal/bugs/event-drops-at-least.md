# `events` gave a reboot's lower bound as its length

**Found by** the outside checker of release 6, after power cuts.

**Cause.** An event is made from a stop, and only a stall's kept the mark that it may have been longer.

**Fix.** From version 7 a reboot's event says "at least" too.

**Test.** `listsItsRebootTruly` in the simulation holds the event to the listed stop, in each script that uses it.

**Cost.** None.
