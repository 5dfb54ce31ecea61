# The check of the promises in protocol version 4

[promises-in-version-4](promises-in-version-4.md) is the list, and says how each row was reached. A model that had written none of the product ran every node as its own process, recorded what clients sent and got back under faults, and checked the record.
It used the outside checker of [the last check](promise-check.md), and `tools/audit`. Seeds were written down beforehand, and taken in order from 46001, 46101, 46201 and 46301.

| Build | Runs | Moves that arrived | Faults | Acknowledged writes | Lost writes or second owners |
|---|---|---|---|---|---|
| ceb4326 to 318f6c0, six with half the nodes on bd0bd81 | 45 | 6,817 | 1,080 | 630,581 | None |
| c8d4805, with the last fixes, two with half on bd0bd81 | 14 | 3,823 | 448 | 328,959 | None |

`TestSeeds` passed 4,000 seeds from 4600000 at ceb4326, and 20,000 from 4700000 at c8d4805.

## What it found

- [forbidden-tcp-gets-no-detour](bugs/forbidden-tcp-gets-no-detour.md), which cost a desktop its memory, and was fixed after these runs. The fix for firewalls had been tested with packets that vanish, and the checker's rule makes a dial fail at once.
- A restart of its daemon ended [a hung desktop's alarm](bugs/hung-desktop-looks-well.md), and the manual did not say that it is then rebooted. Both are mended.
- The manual did not say that detours need upgraded nodes. A run of cuts with half the nodes on bd0bd81 showed that, and was ended early.

## What the checker gained

Nothing in it had to be loosened: its storm passed at ceb4326 as it was.

| Addition | What it does |
|---|---|
| Faults | One node off the WAN, and two neighbours cut, in either direction or both, or for TCP alone. Planned reboots, also onto an old disk and while another node is down |
| Two releases | The cluster is made on bd0bd81. Every other node or one site is upgraded, and the rest at the end of the storm |
| `partial` | Keeps one cut for four times `failover_after`. It excuses no reboot, and no stop after the first 3 s |
| `restore` | Puts a site back to before orders that ended access, and tries each old token and credential with no WAN, after a restart, and as the WAN returns |
| `mismatch` | Writes to a paused desktop's memory, and then moves it on, or cuts or kills either end |
| `users`, `confirm`, `creates` | Give those orders under faults, and hold the outcome to each exit code. `confirm` then loses the site |
| `repair`, `held`, `images`, `link` | One case each of the rows that name them |

`restore` leaves its own desktops out of the rules of one owner and rising epochs, and `mismatch` its moves out of the rule of equal checksums.
With half the nodes on bd0bd81, `users` fails on P95 ten times, as it should, and no ended token opened anything.

## Time

These had eight cores of their own. The machine's other 24 were at a load of 60 to 350 throughout, so nothing else here judges time.

| Run | Build | Result |
|---|---|---|
| The audit, with two releases | ceb4326 | 724 freezes, 69 ms at the median and 277 ms at most |
| The audit, with a virtual machine | 60db7be | 698 freezes, 77 and 320 ms |
| The audit, with both | c8d4805 | 663 freezes, 77 and 337 ms. It failed, as is told below |
| The audit, with a virtual machine | c8d4805 | 467 freezes, 68 and 243 ms |
| One fault in each cutover at 80 ms of round trip, cuts included, also with a node down | a3bd25d, 41c861e | 63 faults. No stop that spared the host was over 255 ms |
| A dead host, with `failover_after` of 30 s | 41c861e | Booted after 32.3 s at most |

## Runs that failed otherwise

| Seed | What failed | What is known |
|---|---|---|
| 46301 | The audit saw a virtual machine arrive without checksums | Its new host, on bd0bd81, was stopped for its upgrade 0.18 s after the move's end, before it had recorded them. The audit excuses only a fault inside the move, and was left so |
| 46105, 46111, 46305 | Wrong memory ran on | The source's site was cut off as ownership passed, and lost its power 3 s later. That is the documented case of a source that fails before its full hash, which shows that the hash does not begin while the cutover is in doubt |
| 46005 | Three moves took over 40 s, at a load of 337 | Their attempts were abandoned for time, with timers up to 213 ms late. The same seed passed at 318f6c0 |
| 46125 | A desktop that wrote 8.6 MB/s had not moved after 60 s, at a load of 300 | The receiver was pacing itself. On quiet cores 14 such steps passed |
| 46102, 46108 | The checker's own mistakes | It named a user who did not exist, and gave daemons no path to QEMU |

## The known bugs' scripts

At ceb4326, 106 of 110 runs passed. At c8d4805, 26 that touch the later changes were run again, and passed.

| Script | Why it did not pass |
|---|---|
| `guest-lacks-avx2` | It is not yet fixed |
| `halted-vm-shown-running` | The machine is now resumed before the script can see it halted. It passes without that look |
| `starved-node-blamed-on-disk` | It failed while the machine's nearly full disk was being cleared, so that disk may really have been slow. The rule has not changed, and 41c861e and bd0bd81 each passed three times side by side |
| `rolling-restart-freezes-move` | 18 of 120 runs had a freeze over 500 ms, at a load of 300. It needs 32 quiet cores, and **has not been run on those** |

## The tests that changed

Every test of bd0bd81 that has lost a line was read, up to c8d4805. Each test file is still built by some lane of CI.

- Tests of running beside protocol version 2 went with that code. Those of open bugs that became limits now assert the limit.
- `TestSeedsThatOnceFailed` guards nothing now, since new faults made its seeds other worlds. Each of their causes has a scripted test.
- These are looser, each for a stated reason. `FuzzAgent`'s set-up waits longer for a write. The simulation lets a desktop's copies be set aside if a recovery's plan said so, on any node and for good. The lab excuses reboots that it has ordered. The architecture may have 13 folders, and not 12.
- The faults at each step of a cutover keep their limits, but a cluster now meets eight of them and not all.
- The test of a long pause with lost packets no longer models the way round the old site, so it depends on the client's new channel, which has its own test.

## What it does not show

- P66 and P90 were not reached, P98 only in the simulation, and P65, P81, P104, P105 and P108 only by the bugs' scripts.
- Of the rows that the last check missed, P6, P27, P28, P34, P39, P58, P62 to P64, P68 to P70, P75, P77, P80 and P89 were reached, some in part.
- No run had a virtual machine under a partial cut, a restore on mixed releases, `site recover`, or two old disks.
