# A second cut stalled users whose own path had healed

**Found by** repeating the audit [under stalls of 100 ms](../withheld-cores.md). Both such runs failed, with waits of 623 to 787 ms, and the stalls had no part in it.

**How it showed.** CI's seed deals a one-way cut of 2.3 s, and next a cut of 0.7 s. If the second parted another pair of sites, users between the first pair waited for all of it, although their own path was whole.

**Cause.** The first cut had sent their datagrams through the third site. A detour is left only once the direct way has answered for 2 s, since each change costs new connections. So for 2 to 3 s after the healing, everything still depended on the third site alone.
No alarm says so of a detour that is under 3 s old, so the audit rightly took the cluster for well. A quick host is the likelier to show it, since the audit's next fault waits for a cutover.

| Option | Verdict |
|---|---|
| Leave the detour at the direct way's first answer | A flapping path would break every connection at each flap |
| Send datagrams directly from that answer on | They would be lost for over a second at each flap |
| Always send them both ways | It doubles users' traffic on the uplink, unscheduled, for as long as a cut lasts |
| **Send them both ways while the direct way answers** | Chosen. The receiver already drops copies, as it does those of RELEASE |

**Gain.** The audit with `--only cut-one-way,cut --single 150s`, on ten cores, had 21 faults in each of these two runs.

| | Violations | The longest wait that no fault explains |
|---|---|---|
| Before | 3 | 972 ms |
| After | 0 | 0 ms |

**Cost.** A pair's datagrams are doubled for the 2 to 3 s in which its detour ends. The direct way is knocked on once a second, so a fault on the detour within a second of the healing can still be felt. Streams and last deltas keep to the detour.

**Tests.** `TestADatagramNeedsOnlyOneOfADetourAndTheMendedDirectWay` and `TestADetourIsDoubledOnlyWhileTheDirectWayMends`.
