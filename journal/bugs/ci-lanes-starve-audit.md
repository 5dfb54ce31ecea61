# The audit failed in CI beside the other lanes

**Found by** two runs of CI at 044f7a6, with seven and twelve freezes of 0.6 to 1.9 s.

**Cause.** Those runs' records were not kept, so starvation is inferred. The audit ran on six cores while the others compiled and ran the race detector. I ran it three ways on a busy machine:

| Cores | Result |
|---|---|
| 3, among some 4,000 threads of other work | 1,147 violations, most of them false: desktops answered during their "stops". Its watcher reads every new process of the machine, and seems to have found desktops seconds late |
| 4, in a PID namespace of its own | 8 violations: users' waits of 506 to 738 ms, and one late recovery |
| 6 | None |

**Fix.** CI runs the audit alone, and the other lanes that judge time before any compiler or race detector. No limit, seed or workload has changed, and each cluster has as much of a core as before. A second reader checked that.

**What stays.** The product still does not refuse a move for want of cores, so starved nodes can pass 500 ms. See [the open bugs](../open-bugs.md).

**Cost.** CI takes longer.
