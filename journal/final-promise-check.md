# The last check of the promises

[The list](promises-in-version-4.md#added-since-2d975de8) gained P146 to P154, and says how each row was reached. A model that had written none of the product used the outside checker of [the check before](promise-check-of-snapshots.md), and `tools/audit`. It then fixed one bug itself, in `booking import`.
Seeds were chosen beforehand: from 49001 while changes landed, on the final code from 49101, and from 5100000 in the simulation.
No run lost a write, brought wrong memory or a wrong disk, had two owners, or left data after an erasure. One seed of the simulation failed, on time.

## On the final code, b9fe649b

Up to three clusters shared eight cores with the simulation, and for the first two minutes with CI. Every run passed. The faults include daemons' planned restarts.

| Seed | What ran | Moves that arrived | Faults | Acknowledged writes |
|---|---|---|---|---|
| 49101 | The audit, with a virtual machine, and at first half the nodes on bd0bd81 | 800 | 34 | 57,719 |
| 49102, 49113 | The storm, with half the nodes on bd0bd81 until its last round | 2,209 | 309 | 164,162 |
| 49103 | One fault in each cutover, at 80 ms | 23 | 23 | 4,867 |
| 49104 | The storm at 10,000 Mbit/s, with a published image | 1,768 | 120 | 97,482 |
| 49105 | `past`: snapshots, rollbacks and a lost site | 62 | 57 | 2,320 |
| 49106 | The storm with `-noudp` | 438 | 50 | 30,811 |
| 49107 to 49109, 49112 | `visits`, `bookings`, `witnesses`, `operators` | 356 | 96 | 26,440 |
| All | | 5,656 | 689 | 383,801 |

49110 and 49111 were left out, so that the simulation would end in time.
The audit's freezes took 70 ms at the median, and 307 ms at most. Two of the others' were reported as over 500 ms: 833 ms in 49102, and 1,388 ms in 49103. The checker excused both, the first since a fault or an order was near, and the second since its fault met the owner. Their records were not read.
The alarm that desktops may lack writes was allowed eight times, after two machines of a site had gone down together. None did lack any.

- **Of 20,000 seeds, 5117810 failed:** "not within 8s: ann arrives at b while b/3 is being repaired". It replays. Two attempts were abandoned after pauses of 188 ms, since the two sound replicas had not both logged the cutover in time, and another had just paused when the 8 s ended. Why they were late was not traced. It is not fixed, and no test of CI plays that seed.
- The stored data of every release opened whole, by the project's own tests.
- In a fresh clone on two cores, the demo passed, and so did `go test ./...`, in 237 s with a warm build cache.
- The package's binary, unpacked but not installed, and `go install` from a local git URL each ran the demo's two moves outside the checkout.

At fb19a16c, all 90 commands and 431 flags of bd0bd81 still existed.

## While changes landed

23 runs from fb19a16c to 1932c92d had 1,396 moves, 292 faults and 137,407 writes, mostly at a load of 40 to 130. 1,020 seeds from 5000000 passed. They found:

- [move-hides-operators-visit](bugs/move-hides-operators-visit.md), in 49003: two of 21 brief visits were never told. After the first fix, two were told after 3.3 and 3.4 s (49015). After the second, all 84 of two runs were told within 1.4 s.
- [mistyped-year-books-half-a-sheet](bugs/mistyped-year-books-half-a-sheet.md), in 49006.
- By reading the new rule for [witnesses that change](bugs/witnesses-change-while-off.md): a site that was added and lost again since a backup left the set looking unchanged, though it may have confirmed a serial. That is fixed, and was never run on real nodes.

| Seed | What else failed | What is known |
|---|---|---|
| 49002 | The audit saw four users wait 546 to 602 ms | The load was over 100. 49101 had none |
| 49012, 49013 | Stops of up to 23 s, and no recovery within a minute | The machine had run out of memory, and the checker's own timers were up to 3 s late. Both passed unchanged on a later build, and the totals have those runs |
| 49007 | A silent site held up rows of a sheet | It was the registrar of their names, as the command said. The checker now allows just that |
| 49011 | Altered calls got 403 | The checker expected 401. All were refused |
| 49017 | A snapshot was of no known state | It was taken during a write of 512 KiB that had not been answered, and has its first half, as a power cut might leave. The checker takes writes for atomic |

The checker's `late` was not run. Its proxies drop the certificate with which a node now passes a signed call on, so its cluster no longer forms. The audit holds orders back too.

## What the checker gained

These depend on the outside checker, so they are not in the repository.

| Addition | What it does |
|---|---|
| `stays` | Books a desktop under each of nine bars to moving ahead, and kills a daemon. None went in 14 s, and one with no bar went in 3.6 s |
| `bookings` | Books and cancels under moves and faults, and holds each list to the exit codes. Imports bad and untidy sheets |
| `visits` | 42 operators connect to desktops that move about once a second, half of them for one request |
| `rebalance` | Drains a node and rebalances, under writes and daemons' crashes |
| `history` | Reads snapshots after two of their nodes are removed, after their site is restored from old disks, and after their image is removed and another layer collected |
| `oneleft` | Runs `site recover` without each node in turn, and then with one disk of three |
| `many` | Loses a site of 150 small desktops. All ran 1.8 s after the order, with the right disks |
| `takes` | Times writes during 24 snapshots of a 64 MiB overlay, on a tmpfs. The longest took 17 ms, against 24 ms with none |
| `silent` | Erases and creates while one site of four is cut off |
| `signed` | Looks for keys in what commands send, and repeats a call for another procedure, desktop and node |
| `-noudp` | Takes users' UDP away for 26 s in every 30 |

## The known bugs' scripts

At fb19a16c, 105 of the 107 runs that do not judge time passed. They were not repeated on the final code.

| Script | Result |
|---|---|
| `firewall-drops-move-reset` | Fails by design: it demands a reset after a move. In a variant, the same guest had none for 12 s, heard its server through its firewall on the old connection, and got its reset once the holder's node was killed |
| `halted-vm-shown-running` | Cannot be set up, since the machine is resumed before the script sees it halted. It passes without that look |
| `throttled-source-long-freeze` | Passes. No move arrives while the daemon is throttled |
| `rolling-restart-freezes-move` | 25 of 25 runs passed, five at once on eight cores. The script asks for 120, twenty at once on 32 |
| `boot-crowd-stalls-disks` | Not run |

## The tests that changed

Every edit to an existing test from 2d975de8 to b9fe649b was read. The lab's checks of clocks and of killed desktops are stricter again. These are looser:

- `.ci/run` has the same steps, limits and seeds, but gives each cluster 1.5 to 1.7 times the cores. It would miss a slowdown that shows only on busy ones.
- `TestAFlowThroughAThirdSiteTakesItsTurnThere` allows a rate up to 1 Mbit/s lower, and its package's tests keep idle flows from losing their rate.
- `TestALinkThatCannotCatchUpStillServesTomorrowAndItsSmallerLateMoves` queues 1 TiB of copies, and not 25,000 MiB, since the rule changed.
- The scheduler's `requireSound` counts a crowded link's hand-over as the plan does, so it allows 160 ms of overlap there, and not 40.
- `TestANodeThatIsShortOfSpaceThinsOnlyItsOwnCopies` expects its alarm at one margin, as the manual now says.

Of those that the check before found looser, `TestDesktopsThatGoAheadSendTheirNightOutwards` and seven tests of `playMonday` have off-site copies again. The six others count bytes too closely for that.
The test of a file that is saved again stays at 2 Mbit/s, since at 10 it races the machine. The 25 hours and the deleted desktop's copy stay, since the product changed.

## What it does not show

- P66, P90, P122, P143, P147, P149 and P152 to P154 were not reached, nor P145 for certain, nor P146 under KVM, nor the users' page. P98 was reached only in the simulation, and P65, P104, P105 and P108 only by the bugs' scripts.
- The scenarios of earlier checks that are not named here were not repeated, but for `restore`, `midway` and `cramped`.
- Only the audit had a virtual machine, and no stand-in elsewhere had over 16 MiB.
- No layer was collected while only a snapshot needed it, since a standby stayed too. No snapshot was daily or weekly.

Two minutes after a site's restore, `desktop standbys` still said of a standby there that its keeper "has yet to be replaced". That was not traced.
