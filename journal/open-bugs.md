# Open bugs that have no expected-to-fail test

The [known issues](../README.md#known-issues) are those with a test.

| Bug | Why it has none |
|---|---|
| [kvm-unguarded](bugs/kvm-unguarded.md) | KVM is allowed, and has never been run. No test can show what fails under it, since no machine that runs the tests has it |
| [A plain restart of a daemon](bugs/daemon-restart-stalls.md) | Only `node reload` keeps within 500 ms. A stop and start held disks of 2 GiB for 656 ms, and the guarantees now exclude that, which is no fix. It is measured on request, and has no expected-to-fail test |
| [A starved site keeps failing over](bugs/starved-site-keeps-failing-over.md) | Its desktops reboot again and again for minutes. It was seen at four sites of one large run, and has not been reproduced |
| [Arrivals queue at a starved node](bugs/arrivals-queue-at-a-starved-node.md) | It only makes moves late. It was seen in one large run, and has not been reproduced |

## Seen once, and not explained

- [One cutover of the lived day had two different hashes](bugs/lived-day-state-differs.md). A false alarm of that form has been reproduced and mended, and the seed has yet to be played again.
- In a cluster that was half upgraded, [no alarm named a starved node within 15 s](promise-check-of-release-6.md#the-audit-on-the-final-code).
- After Driftdesk's moves in `tools/versus`, [an application failed the closing check](last-figures.md#against-qemu), with this release and with 7abad894. QEMU's guest passed it.
- At a load of 300, a new guest showed its prompt and then did not answer its first command for five minutes. [Over 700 more boots](merging-the-core.md#failures-in-whole-runs-of-ci) did not show it.
- At the same load, a guest's memory differed after it was poured into a new process for a retry inside its site, and was sent again. The move arrived whole.
- In [the audit's long cut](long-cut-in-ci.md), one reply took 740 ms just after a dead node had started again, while the same desktop answered others.
- Three of about 25 audits that shared their cores, on a host that took up to a third of some, had a user wait 514 to 589 ms with no fault on the path. [Withheld cores](withheld-cores.md) alone make such waits, and so did [a detour](bugs/detour-outlasts-its-cut.md), but those records are gone.
- On crowded cores, a move stopped a busy emulated guest for 643 ms.
- Under random faults, two stops were listed 0.6 and 1.4 s too short, and on crowded cores one move arrived 66 s after the last fault.
- In [the last outside check](promise-check-of-release-6.md), two stops beside a node of 7abad894 were listed too short, and one at a site with no quorum was blamed on a cut.
- A reboot of 9.1 s was listed as 7.5 s, and a slow reader of a guest's port stalled for 18 s and was reset. Both were at 044f7a6.
- `TestElectionTakesUnderASecond` fails for about one seed in 400 when the leader is cut off inwards. `TestRandomRestoresLoseNoLaterCheckpoint` once had a site that was not back in 30 s, on a tree that was never merged.
- At seeds outside CI's, `TestAWaitForTheNewHostsLeaseCountsInTheReportedFreeze` fails in about 6% of plays, as it did at 7abad894: the desktop runs where the script expects it to stand still.
- With a daemon's file size limited to one byte, a rescue's attempts were abandoned as not ready, and the desktop rebooted, as at 7abad894. [The trial of the memory's check](freezes-tried.md) has this and three smaller leads, and [the outside check](promise-check-in-version-6.md) a stop of 1.6 s that was listed as 1.0.
- An admin's `disk serve` at one site stalled for 4 to 14 s when another site lost power. Users there saw nothing.
- `node remove` of a node whose disk hung once waited for over a minute.
- On a machine with two to five times as much work as cores, `TestCancelInEveryStateTwiceAndRacingTheRelease` had no cancel that won its race of 20 ms, and `TestACrowdOfRequestsArrivesAndRebootsNobody` had a freeze of 591 ms. That build still paused on busy cores.
- In one run of five, on crowded cores, `status` hung in an emulated cluster whose clock had been two months ahead, also after its daemons' restart.

## Explained, and left

One deal of `TestSeeds` had a seed in which a move missed its 8 s. The destination had a node under repair, 30% of syncs were slow, and three attempts in a row missed the pair's 50 ms of P1.
Each cost over 2 s, since the destination ignores the source's next offer until S1 has closed the last attempt. The desktop ran at the source meanwhile.
A host that has said NO could poll as soon as that offer comes. Polling at once would race the source's withdrawal, and lengthen the freeze.

## Leads that nobody has tried

By reading, `connect --service vnc` may not tell a user that they are kept out for as long as the screen has output.

No tester has tried the fixes that followed 77613513. Readers of them left this one, which is not confirmed.

- [A swapped disk](bugs/swapped-disk-boots-unnoticed.md) may still go unnoticed if the substitute's daemon restarts between being listed and its next logbook entry. That takes two disks that are put back unannounced, which is outside the assumptions.
