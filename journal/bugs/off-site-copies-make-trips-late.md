# Off-site copies made trips late on a full link

**Found by** day-churned.toml on real processes, which fell from 80.9% on time to 75.6. The simulator played phases without copies, and so showed nothing.

**Cause.** From three hours a renewal's worth doubled every 7.5 minutes, and soon outbid all copying ahead. So the disks of desktops that would be late anyway took the link from others.
Also, a renewal that had begun in idle time and then lost the link kept its session and its low rank, and its standby's refresh waited behind it.

**Fix.** Behind an hour of copying ahead the worth takes four hours to double. A renewal that has lost the link bids against the refresh again. [off-site-schedule](../off-site-schedule.md#giving-way) has the options.

**Cost.** Behind such a link a commuter's copy can be twelve hours old, or fifteen beside a late move, where it was about six.

**Tests.** `TestNoDaysOnTimeShareFalls`, now that phases have copies, `TestAStandbysCopyGivesWayForHoursBehindALongQueue` and `TestARenewalThatHasLostTheLinkGivesWayToItsStandby`.
