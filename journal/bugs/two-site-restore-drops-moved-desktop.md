# A restore of two sites sets aside the only disk of a desktop that had moved between them

**Found by** a tester of the fixes, from a lead of a tester of the operator's tools.

**Status** open, with no test yet.

**How it shows.** Of three sites, a and b are backed up. A desktop moves from a to b, and both are restored. The desktop is lost, with no checkpoint. Its disks are set aside as stale under an alarm, so only `node export` reaches them.

**Cause,** from reading. The third site places the desktop at b, and `weigh` gives it up on that word before b has answered. Then b disowns it.

**A fix to try.** Hold it until the site that is named has confirmed. If that has forgotten it, keep the copy, or let it be recovered.
