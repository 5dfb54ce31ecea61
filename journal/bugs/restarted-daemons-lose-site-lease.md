# A site that is cut off stops if all its daemons restart together

**Found by** [a test of the week's lease](../cuts-tested.md).

**How it shows.** During a cut, the three daemons of a site were stopped and started, as a tool that changes every node's file would do. No machine lost power, and no guest ended.
All users were then kept out, and the disk of the desktop that had a standby stopped answering, for as long as the cut lasted. With two daemons nobody waited.

**Cause.** The leases are only in the daemons' memory, and a daemon that starts gets them from a neighbour.

**What to do.** Restart one daemon at a time. Otherwise an admin runs `site recover` there, which waives the lease.

**A lead.** A daemon could keep what it holds in `run_dir`, with the boot ID, since the ends are times on `CLOCK_BOOTTIME`. They would still die with the power, on which `--switched-off` relies.
That changes R10, so the model needs it first, with a `run_dir` that is restored or copied.

**Test.** `TestACutOffSiteKeepsItsLeaseWhenAllItsDaemonsRestart` shows it.
