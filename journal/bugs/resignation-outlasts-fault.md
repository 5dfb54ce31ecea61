# A desktop rebooted just as its host's disk recovered

**Found by** a tester, from reading.

**How it showed.** One node of three was down, and the host's disk failed for longer than `failover_after`. When the disk came back, the desktop rebooted.

**Cause.** The ledger could commit nothing on one disk, so it still had the silent node as up. The host asked for a failover, and that entry waited for the end of the very fault that had called for it.

**Fix.** A partner that has fallen silent counts like one whose disk is out, so that time does not count under X8.

**Cost.** If the silent node returns first, the failover comes `failover_after` later, which leaves time for a drain.

**Test.** `TestAHostWhoseDiskIsOutWhileAPeerIsDownKeepsItsDesktop`. Its case with errors failed without the fix.
