# The checks of the promises

[promises-at-cf2d4c0](promises-at-cf2d4c0.md) is the list. Testers who wrote none of the fixes ran every node as its own process, recorded what clients sent and got back under faults, and checked the record.
They used a checker that shares no code with the product, and `tools/audit`. Seeds were written down beforehand.

| Build | Runs | Moves that arrived | Faults | Acknowledged writes | Lost writes or second owners |
|---|---|---|---|---|---|
| cf2d4c0 | 27 | 3,533 | 472 | about 235,000 | Only by [emptied-store-spreads](bugs/emptied-store-spreads.md) |
| f5e0698 to b9a6e9c | 8 | 2,164 | 239 | about 154,000 | None |
| d07f534 to ee1ead6, some with half the nodes on cf2d4c0 | 17 | 4,998 | 573 | 366,338 | None |
| 85fdd6e | 73 | 4,588 | 1,192 | 432,082 | None |
| 5f5b314, with some twenty clusters at once | 44 | 1,043 | 418 | 132,930 | None |
| 5f5b314, twelve of those runs on the same seeds, six at once | 12 | 2,923 | 509 | 227,049 | None |
| fff2ad1 to 5d696ca | 53 | 15,889 | 1,952 | 1,366,738 | None |
| a08f2b6, with the last fix | 9 | 1,106 | 330 | 266,007 | None |

The faults included folders that were emptied, swapped and put back, the three recovery commands, `node remove`, resized disks and virtual machines.

## What they found

- On cf2d4c0: [queued-move-refused](bugs/queued-move-refused.md), [removal-spends-failover-room](bugs/removal-spends-failover-room.md) and [power-cut-awaits-non-voter](bugs/power-cut-awaits-non-voter.md), which is open.
- In the first fixes: [drain-waits-for-degraded-site](bugs/drain-waits-for-degraded-site.md), [ready-ignores-third-replica](bugs/ready-ignores-third-replica.md), [restored-folder-keeps-erased-disk](bugs/restored-folder-keeps-erased-disk.md) and [power-cut-holds-moves](bugs/power-cut-holds-moves.md).
- P26, that a site with a node down takes moves, was given up to keep the freeze, and [won back between sites](pairs.md).
- On 85fdd6e: [old-source-waits-for-ever](bugs/old-source-waits-for-ever.md) and [held-move-forecasts-arrival](bugs/held-move-forecasts-arrival.md).
- On 5f5b314: [erased-namesake-stays-aside](bugs/erased-namesake-stays-aside.md), which is open.
- From fff2ad1 to 5d696ca: [full-disk-create-says-refused](bugs/full-disk-create-says-refused.md), [vm-unmovable-after-run-dir](bugs/vm-unmovable-after-run-dir.md) and [emptied-run-dir-reboots-later](bugs/emptied-run-dir-reboots-later.md). The audit of mixed releases fails on [a move that is refused in an upgrade](bugs/old-source-waits-for-ever.md), which is open.
- A tester of restores, outside these runs, made a desktop [run twice](bugs/backup-in-cutover-runs-twice.md) at fff2ad1.

## Time

On eight cores of their own, three runs of faults around cutovers at 5f5b314 had no stop over 500 ms that spared the host, also with a node down. An audit of single faults there had no violation.

The first run of 5f5b314 overloaded the other 24 cores, at a load of over 150. Eight runs ended on moves that had not finished in time, two met their own time limits, and freezes of 533 to 743 ms were seen. Moves that gave a reason were waiting for daemons that stood still.
With six clusters at once, the same seeds had none of the unfinished moves, and two runs failed on the open bug above. Two others were not run again: twelve slow moves of P28 that did not all arrive in time, and an audit with a virtual machine and mixed releases, which had 19 waits and freezes of up to 1.5 s.

The runs from fff2ad1 to 5d696ca had cores that were about 90% busy, and 18 violations of time: ten users' waits of up to some 660 ms, freezes of 573 and 751 ms between mixed sites, and six moves that were held or refused, mostly of a virtual machine. Two like runs on quiet cores passed, so overload is likely, and not proved. One freeze was reported as 369 ms and seen as 206 ms, which nobody looked into.

At a08f2b6 five clusters shared 14 cores, with the machine at a load of about 200, and three runs failed. One had a stop of 509 ms. In both runs with a virtual machine, its moves did not arrive in time, seven times in all, and said that a node which was up "does not answer". With less load, the start of one of them was run again on its seed, and got past the phase that had failed. The cause was not traced, and those runs stand as failed.

## What they do not show

- Waits on busy cores are not judged.
- Three reports of a second owner before 85fdd6e were a standby that was woken and filled: see [audit-late-looks](bugs/audit-late-looks.md).
- P65 and P90 were not reached, nor P28's limit of two hours. P62 and P63 were not reached at 5f5b314.
- The runs from fff2ad1 on did not reach P6, P27, P28, P34, P39, P58, P62 to P66, P68 to P70, P75, P77, P80, P89 or P90. Nor did they try `site recover` with one disk of three, a lost site that is still on, two old disks, or recoveries and folders' faults on mixed releases.
- Their checker was adapted in eight places, mostly after a failing run. It allows the alarm about lost writes once two of a site's nodes have rebooted, a reboot after a folder was emptied or replaced, and a restored site's stale copies for 20 s. It also excuses the reboot of emptied-run-dir-reboots-later, and prints each time that it does.

## Scenarios and seeds

| Run | Result |
|---|---|
| faults.toml at 85fdd6e, seed 31001 | 204 of 204 moves on time, no violation |
| sick-disks.toml at 85fdd6e, seed 31002 | 160 of 160, no violation |
| thirty.toml at 081d10f, seed 31003, on 8 cores | All 30 arrived, in 151 s at the median and 350 s at most, and the runaway was refused. **80 violations**; those that were printed were waits for a disk of 0.5 to 0.8 s as the moves began. The scenario is sized for 32 cores |
| The same at 5f5b314, on 32 cores | No violation. 145 s at the median, and 341 s at most |
| 8,000 seeds from 810000, near 0d0b718 | One failed: 814936, a freeze of 520 ms in a move inside a site. A peer crashed in it, and the source had had slow syncs. [It has since been fixed](bugs/late-seal-says-no.md) |
| 20,000 seeds from 900000, near fff2ad1 | One failed: 915688, a wait for a disk of 564 ms. [It has since been fixed](bugs/ailing-replica-left-out.md), and 6,000 more passed |

Seeds 3024 and 3626 of `TestSeeds`, and 9012 of `TestFullSiteOutlivesOverlappingFaults`, failed too. In each a host's desktops are put back under its running daemon, and the simulation [came to rest before the reboot that must follow](bugs/rest-before-restore-is-noticed.md).

One seed failed on a build that was never merged. A cutover went onto two replicas, its only peer led the ledger and crashed, and the first write waited 594 ms for the election. The manual counts that as a second fault, and the simulation does not excuse it, so another seed may show it again.

## The known bugs' scripts

Near 2da07fc, 95 of 100 runs passed under load. `boot-crowd-stalls-disks` failed there, with a write of 809 ms, and passed on cores of its own at 328791d, with 324 ms. Two were not run, since their checkout had been removed: `throttled-source-long-freeze` then passed at 328791d, and `rolling-restart-freezes-move` was not run again.
Two cannot be set up as written. `compare-move-refused-late` needs twice the `memory`, and `older-site-erases-orphans` needs cf2d4c0 as its older release. Both passed at d07f534 once adapted.
