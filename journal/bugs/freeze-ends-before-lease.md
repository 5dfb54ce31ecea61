# A move's reported freeze left out the wait for its new host's lease

**Found by** the audit, in one of its first nine runs at 77613513. A tester of the core had seen it once in 1,270 moves: 849 ms were reported, and 876 seen.

**How it showed.** The new host's daemon was stopped for 2.3 s in a cutover. The move reported a freeze of 2.249 s, and the desktop had stood still for 2.33 s.

**Cause.** The freeze was taken to end at the resume. A daemon that has stood still for as long as a lease resumes the process at once, but that runs only with the next lease.

**Fix.** If the node has no lease as it resumes the process, the verdict carries only the checksums, as a virtual machine's does. The figures follow once it has one, or the process has ended.
My first rule went by the process's own lease. A desktop that moved inside a site which was cut off then had the rest of the cut counted as its freeze, and listed twice.

**Cost.** One more entry in the ledger, in that case alone. The freeze itself is as it was.

**Test.** `TestAWaitForTheNewHostsLeaseCountsInTheReportedFreeze`.
