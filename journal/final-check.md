# The final check

A model that wrote none of the product or the audit listed the promises afresh, read the audit's changes since 8a966ab for excuses that could hide a breach, and ran it on 427c629.

## Excuses that were too wide

Each now has a made-up record in `tools/audit/check`, which passed before the change and is a violation after it.

| It excused | What that could hide | Now |
|---|---|---|
| Any stop during a move, if a fault struck the node at which the move arrived in the end | **A freeze of over 500 ms at the source, from one fault at the destination.** The excuse is for a new host that dies before it is seen to run. It grew when the audit began to remember every move's destination | Only if the desktop then boots at that site |
| Anything that `desktop ready` said while a disk was full | The loss of a site's standbys to one full disk, which the product had meanwhile [mended](standby-quota.md) | A full disk counts like any other fault |
| Any answer about an arrived move that said that it was in doubt | An arrival that is later called a failure | Only an answer in which the move has not ended |
| A drain's move whose place in the history its next try took | A failed or wrongly refused move | It is judged as it is dropped |

I missed the first when I read the code, and reported that no excuse could hide a long freeze. I found it after the runs, by listing every long stop with its faults: one that was a cutover in doubt had been counted as a fault at the owner.
So I judged all nine records below again. Two stops changed from the one excuse to the other, and no violation appeared.

The other changes make the audit stricter, except that [only the new client's waits are judged](stricter-audit.md). I also added a delayed `desktop unpin` and `desktop set`.

## Runs

Each had a virtual machine of eight cores to itself, with the nodes' disks on a tmpfs. No run was repeated or left out. A whole run has every stage: half on 5ede9da, single faults, overlapping faults and a lost site, with a QEMU guest, sick nodes and delayed orders.
Requests that did not arrive were for where the desktop was already, or were cancelled or superseded on purpose, except for 30 that were refused for a slow disk, a full disk or a drain.

| Product | Run | Seed | Moves requested | Arrived | Faults | Delayed orders answered | Reported freeze, p99 and longest | Violations |
|---|---|---|---|---|---|---|---|---|
| 427c629 | Whole | 1 | 2,255 | 1,750 | 93 | 363 | 218 and 309 ms | 0 |
| 427c629 | Whole | 2 | 2,446 | 1,898 | 118 | 390 | 198 and 292 ms | 0 |
| 427c629 | Whole | 3 | 2,723 | 2,082 | 112 | 459 | 144 and 273 ms | 0 |
| 427c629 | Whole, 80 ms | 1 | 1,894 | 1,400 | 108 | 356 | 251 and 330 ms | 0 |
| 427c629 | Whole, 80 ms | 2 | 1,999 | 1,459 | 111 | 367 | 226 and 287 ms | 0 |
| 427c629 | Whole, 80 ms | 3 | 2,047 | 1,498 | 121 | 367 | 203 and 350 ms | 0 |
| fad9a95 | Overlapping faults and a lost site | 4 | 1,000 | 774 | 39 | 214 | 232 and 315 ms | 0 |
| fad9a95 | The same | 5 | 1,195 | 912 | 52 | 250 | 178 and 263 ms | 0 |
| fad9a95 | The same | 6 | 1,085 | 867 | 40 | 257 | 177 and 298 ms | 0 |

The audit's sites are 30 to 50 ms apart, but the freeze is promised up to 80 ms. For the second three runs I set each uplink's `Delay` in `tools/audit/rig/cluster.go` to 20 ms, and changed nothing else.

The eleven scripts that reproduce faults reported from the field all passed on 427c629, on a heavily loaded machine.

## What the six whole runs showed besides

- Apart from those that the audit ordered, a stop of over 500 ms always had a fault at the desktop's host, several faults, or a site that lost its link or its power within 100 ms of the pause's start. In that last case a desktop was in doubt for up to 5 s, until just after the fault ended. The longest stop was 11.1 s, at a site that had no power for 8.2 s.
- No move arrived at a drained node, or touched a paused site, in 25 drains and 21 pauses. They cover only two minutes in all. The audit has no rule for this, so I read it from the records.
- A virtual machine rebooted 180 ms after its host's disk had room again. The disk had been full for 3.05 s and `failover_after` was 3 s, so the manual allows it.
- The only errors in the logs were writes to full disks, and one attempt that was declined because its process had just been killed.
- Nodes on 5ede9da warn of a "message of unknown kind 91" when an upgraded node starts and asks whether its site is lost. It does no harm.

## Promises that the audit does not reach

[The earlier list](promises-again.md#the-promises) still holds. The manual also promises these, which that list lacks or does not qualify.

| Promise | Where | The audit |
|---|---|---|
| A late order undoes no later one | Command line | Does not delay `prepare`, `move cancel`, a commute, a token's issue or revocation, `node remove`, `site drain`, `readdress`, `import` or `push`. It delays nothing while a node runs 5ede9da |
| The freeze holds with occasional loss, for a desktop of 8 GB | Brief | Has 0.1% loss, and desktops of at most 512 MiB. The scenarios have more |
| Two releases work together | Upkeep | Has only single faults in that stage. It does not go back to the old release, or see new commands refused |
| A drain empties a node or a site, a pause stops transfers, and a node can be removed | Upkeep | Checks only that a node's drain and a pause harm nobody |
| Losing one node costs the uplink almost nothing | Moves | Only for one small commuter, through `ready` |
| A site keeps the RAM to fail any node over, and names are unique | Scale | No |
| No layer that is needed is collected, and scrubbing finds rot | Images | No |
| A change of hardware keeps the data, and a running desktop's export is of one moment | QEMU, desktops | No |
| Calls are refused beyond an operator's role, and an expelled node is locked out | Security | No |

Two of its limits are looser than the manual's. A write through `disk serve` may wait 4 s, and a host's silence excuses a reboot from a second before `failover_after`. In the first three runs no silence shorter than `failover_after` caused one.

The same three seeds ran once more at 651c4ac, after a small fix to pushes, and completed 5,187 moves with no violation. The longest reported freeze was 382 ms. 898a272, which indexes what is copied ahead on a busy node too, came after that.
