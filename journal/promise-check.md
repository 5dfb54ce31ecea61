# The checks of the promises

[promises-at-cf2d4c0](promises-at-cf2d4c0.md) is the list. Testers who wrote none of the fixes ran every node as its own process, recorded what clients sent and got back under faults, and checked the record.
They used a checker that shares no code with the product, and `tools/audit`. Seeds were written down beforehand.

| Build | Runs | Moves that arrived | Faults | Acknowledged writes | Lost writes or second owners |
|---|---|---|---|---|---|
| cf2d4c0 | 27 | 3,533 | 472 | about 235,000 | Only by [emptied-store-spreads](bugs/emptied-store-spreads.md) |
| f5e0698 to b9a6e9c | 8 | 2,164 | 239 | about 154,000 | None |
| d07f534 to ee1ead6, some with half the nodes on cf2d4c0 | 17 | 4,998 | 573 | 366,338 | None |

The faults included folders that were emptied, swapped and put back, the three recovery commands, `node remove`, resized disks and virtual machines.

## What they found

- On cf2d4c0: [queued-move-refused](bugs/queued-move-refused.md), [removal-spends-failover-room](bugs/removal-spends-failover-room.md) and [power-cut-awaits-non-voter](bugs/power-cut-awaits-non-voter.md), which is open.
- In the first fixes: [drain-waits-for-degraded-site](bugs/drain-waits-for-degraded-site.md), [ready-ignores-third-replica](bugs/ready-ignores-third-replica.md), [restored-folder-keeps-erased-disk](bugs/restored-folder-keeps-erased-disk.md) and [power-cut-holds-moves](bugs/power-cut-holds-moves.md).
- P26, that a site with a node down takes moves, no longer holds for a site of three. It was given up to keep the freeze: see [two-replica-freeze](bugs/two-replica-freeze.md).

## What they do not show

- **Time was not judged.** The machine's load was 75 to 510 on 32 cores. The audits had users' and disks' waits of 0.5 to 1.3 s, and two storms ended on moves that did not finish. Load is the likely cause, and that is not proved. So P11 and P25 are unsettled.
- Three reports of a second owner were read as the audit's own late looks at a standby in its last round. No control page allowed two, and no counter repeated. It was a standby that was woken and filled: see [audit-late-looks](bugs/audit-late-looks.md).
- The last run with virtual machines alone had one move. Two audits had a Linux guest too.
- P6, P90 and P28's limits of time were not reached, and no run was of a commit after ee1ead6.

## The known bugs' scripts

Of 97 runs at d07f534, 92 passed and none failed. Five could not be set up, and passed once adapted.
Two of those now pass as written. `compare-move-refused-late` needs twice the `memory`, `older-site-erases-orphans` needs cf2d4c0 as its older release, and `site-recover-strands-names` must stop its desktop before it moves that into a site with a node down.
