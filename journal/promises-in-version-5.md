# The promises, checked after the fixes of protocol version 5

A model that wrote none of the product recorded what clients sent and got back while nodes were killed, paused, cut off and restarted, and checked that against a list of 176 promises. It ran at 0f1eaa5d, and found five bugs.
I ran its checker again at c8424ac3 with new seeds, for 13 minutes, on ten cores that other tests shared. One fix, [to a cold upgrade](bugs/cold-upgrade-taken-for-restore.md), came later.

No desktop had two owners in about 1,800 cases, and no acknowledged write was lost in about 132,000. Many other promises that held rest on one case, and 67 were not reached.

| Promise that was broken | Cases | What happened |
|---|---|---|
| The freeze is at most 500 ms under any fault | 11 of 1,307 | Each had a fault at a host in the cutover, a cut between its sites, or several faults. The README has those under its limits |
| One copy goes on when a host dies in a cutover | 2 of 2 aimed | None runs until the cut or the pause ends |
| A move reports the freeze that it had | 1 of 1,270 | It said 849 ms, and 876 were seen |
| Every stop of over 500 ms is listed | 1 of 142 | A stop of 7.2 s, while two of three voters were down, was not. Its [daemon ended just after](bugs/stop-forgotten-by-restart.md) |
| A token opens any later desktop of its user | 1 of 3 | The user had none in between, and so is now a newcomer, as the changelog says |
| A cut of a node's WAN raises an alarm after 3 s | 1 of 5 | None came in 8 s, which is probably [a known issue](bugs/idle-wan-cut-no-alarm.md) |
| A restarted site waits for no silent one | 2 of 6 | Among three sites it does, and `--not-restored` frees no move. Those are [costs of the fixes](costs-of-version-5.md) |
