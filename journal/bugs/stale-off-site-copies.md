# A commuter's off-site copy can be 15 hours old

**Open. Found by** a reading of the manual and the journal of release 6.

**How it shows.** The goal is four hours. On a full link a copy grows far older, and a lost site loses all that was written since. `status` names such desktops.

**Cause.** Renewals give way to trips and to the copies ahead of them.

**Tried.** Nothing since [the schedule was chosen](../off-site-schedule.md). Overdue renewals could have a fixed share of the link.

**Test.** None. The figure is from a simulated month, and no small case has been made.
