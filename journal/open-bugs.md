# Open bugs that have no expected-to-fail test

The [known issues](../README.md#known-issues) list every open bug that has been confirmed. These have no test there.

| Bugs | Why they have none |
|---|---|
| [starved-site-keeps-failing-over](bugs/starved-site-keeps-failing-over.md), [arrivals-queue-at-a-starved-node](bugs/arrivals-queue-at-a-starved-node.md), [daemon-restart-stalls](bugs/daemon-restart-stalls.md), [vm-save-stops-uncounted](bugs/vm-save-stops-uncounted.md), [disk-serve-stalls](bugs/disk-serve-stalls.md), [console-conns-fill-desktop](bugs/console-conns-fill-desktop.md), [slow-proxy-never-connects](bugs/slow-proxy-never-connects.md), [cut-off-office-cannot-sign-in](bugs/cut-off-office-cannot-sign-in.md), [slow-cut-lost-to-paste](bugs/slow-cut-lost-to-paste.md) | It is a measure of time or load on real processes, and no deterministic script shows it yet |
| [cold-guest-drops-keys](bugs/cold-guest-drops-keys.md), [key-repeats-at-a-move](bugs/key-repeats-at-a-move.md) | It happens inside a real guest, and only by chance |
| [new-keys-strand-at-old-site](bugs/new-keys-strand-at-old-site.md), [downgrade-forgets-lease](bugs/downgrade-forgets-lease.md), [bad-reload-leaves-no-daemon](bugs/bad-reload-leaves-no-daemon.md), [rescue-beside-old-leader-never-ends](bugs/rescue-beside-old-leader-never-ends.md), [changed-export-passes-in-chain](bugs/changed-export-passes-in-chain.md) | It needs an earlier release's code or files |
| [stale-off-site-copies](bugs/stale-off-site-copies.md), [overload-regression](bugs/overload-regression.md) | The figure is from a simulated month, and no small case has been made |
| [false-word](bugs/false-word.md), [no-key-rotation](bugs/no-key-rotation.md) | There is nothing to assert, since no command or knowledge exists that could be right |
| [console-small-faults](bugs/console-small-faults.md), [page-faults-left](bugs/page-faults-left.md) | It needs a browser, and no script has been written |
| [move-drops-acknowledged-upload](bugs/move-drops-acknowledged-upload.md), [snapshots-unlisted](bugs/snapshots-unlisted.md), [export-after-rollback-loses-firmware](bugs/export-after-rollback-loses-firmware.md), [late-order-gaps](bugs/late-order-gaps.md), [revoked-admin-signs-loss](bugs/revoked-admin-signs-loss.md), [helpdesk-removes-user](bugs/helpdesk-removes-user.md), [restore-boots-half-arrived](bugs/restore-boots-half-arrived.md), [new-user-gets-former-users-seed](bugs/new-user-gets-former-users-seed.md), [clock-ahead-forgets-tokens](bugs/clock-ahead-forgets-tokens.md), [qemu-reaches-other-desktops](bugs/qemu-reaches-other-desktops.md), [boot-loop-shown-running](bugs/boot-loop-shown-running.md), [wrong-mtu-reboots](bugs/wrong-mtu-reboots.md) | It is what a fix has left, and the test of that fix does not reach it. One could be written |
| [new-user-removes-before-create](bugs/new-user-removes-before-create.md), [loose-words](bugs/loose-words.md) | It needs real nodes, and none has been written |

[KVM is allowed, and has never been run](bugs/kvm-unguarded.md). No machine that runs the tests has it.

## Seen once, and not explained

- [One cutover of the lived day had two different hashes](bugs/lived-day-state-differs.md). A false alarm of that form has been reproduced and mended, and the seed has yet to be played again.
- In a cluster that was half upgraded, [no alarm named a starved node within 15 s](promise-check-of-release-6.md#the-audit-on-the-final-code).
- After Driftdesk's moves in `tools/versus`, [an application failed the closing check](last-figures.md#against-qemu), with this release and with 7abad894. QEMU's guest passed it.
- At a load of 300, a new guest showed its prompt and then did not answer its first command for five minutes. [Over 700 more boots](merging-the-core.md#failures-in-whole-runs-of-ci) did not show it.
- In [the audit's long cut](long-cut-in-ci.md), one reply took 740 ms just after a dead node had started again, while the same desktop answered others.
- Three of about 25 audits that shared their cores, on a host that took up to a third of some, had a user wait 514 to 589 ms with no fault on the path. [Withheld cores](withheld-cores.md) alone make such waits, and so did [a detour](bugs/detour-outlasts-its-cut.md), but those records are gone.
- On crowded cores, a move stopped a busy emulated guest for 643 ms.
- Under random faults, two stops were listed 0.6 and 1.4 s too short, and on crowded cores one move arrived 66 s after the last fault.
- In [the last outside check](promise-check-of-release-6.md), two stops beside a node of 7abad894 were listed too short, and one at a site with no quorum was blamed on a cut.
- A reboot of 9.1 s was listed as 7.5 s, and a slow reader of a guest's port stalled for 18 s and was reset. Both were at 044f7a6.
- `TestRandomRestoresLoseNoLaterCheckpoint` once had a site that was not back in 30 s, on a tree that was never merged.
- With a daemon's file size limited to one byte, a rescue's attempts were abandoned as not ready, and the desktop rebooted, as at 7abad894. [The trial of the memory's check](freezes-tried.md) has this and three smaller leads, and [the outside check](promise-check-in-version-6.md) a stop of 1.6 s that was listed as 1.0.
- An admin's `disk serve` at one site stalled for 4 to 14 s when another site lost power. Users there saw nothing.
- `node remove` of a node whose disk hung once waited for over a minute.
- On a machine with two to five times as much work as cores, `TestCancelInEveryStateTwiceAndRacingTheRelease` had no cancel that won its race of 20 ms, and `TestACrowdOfRequestsArrivesAndRebootsNobody` had a freeze of 591 ms. That build still paused on busy cores.
- In one run of five, on crowded cores, `status` hung in an emulated cluster whose clock had been two months ahead, also after its daemons' restart.
- In [the third large run](fleet-again.md#the-third-run), 2,689 acknowledged writes at starved sites were never read back. An early trial of such a site once reported a missing write, which it could not tell from its own timeout. Five later runs had none.
- On a starved host, a rescue's pause was refused as unsteady, and the desktop rebooted.
- `token bulk-issue` once printed nothing for a minute under heavy overload.

## Explained, and left

One deal of `TestSeeds` had a seed in which a move missed its 8 s. The destination had a node under repair, 30% of syncs were slow, and three attempts in a row missed the pair's 50 ms of P1.
Each cost over 2 s, since the destination ignores the source's next offer until S1 has closed the last attempt. The desktop ran at the source meanwhile.
A host that has said NO could poll as soon as that offer comes. Polling at once would race the source's withdrawal, and lengthen the freeze.

## Leads that nobody has tried

By reading, `connect --service vnc` may not tell a user that they are kept out for as long as the screen has output.

These were also only read, or seen once in passing.

- Waking under a lapsed site lease seems to void the save before any instruction has run.
- `wayOut` can rest a drain for 30 s while an empty node has room.
- `GoingAhead` leaves out retreats, which so skip the last check for a connected user.
- A move to a dead node of its own site reports its wait as "sending".
- With `snapshots.every 0s`, snapshots may wait twelve hours for a new second site.
- A loan of a snapshot keeps its files open for 10 s. One node had 2,600 open for four desktops.
- After `declare-lost` without `--switched-off`, an alarm lasts a week even if no desktop was lost.
- Nodes with different versions of OVMF may change PCR 0 at a failover, and a TPM's state need not load in an older libtpms.
- Two restores may mislead [new witnesses](witnesses.md), and late entries of a reused term may [wedge a voter](bugs/late-entries-wedge-voter.md).
- A lab run on other machines does not read their logs for missed writes.
- Rule D12, on [mixtures](mixtures.md), has no model.
