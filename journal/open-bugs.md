# Open bugs that have no expected-to-fail test

The [README](../README.md#known-issues) has those with a test. Most of these are also conditions in [the guarantees](../docs/guarantees.md#not-promised), which does not make them limits.

## What a fix has left

Each bug's own file has the details.

| Bug | What is left |
|---|---|
| [two-old-ledgers-no-review](bugs/two-old-ledgers-no-review.md) | A stale process on a node that is no voter may run for a moment, if that returns just as voters that were restored without a reboot elect a leader |
| [two-site-restore-drops-moved-desktop](bugs/two-site-restore-drops-moved-desktop.md) | A restored copy is still set aside if its desktop had left for a site that has been declared lost |
| [restored-twin-kills-live-desktop](bugs/restored-twin-kills-live-desktop.md) | The backup can still prevail if it is of protocol version 2, or the other site runs 044f7a6 |
| [second-restore-runs-twice](bugs/second-restore-runs-twice.md) | The twin is missed if it is in a cutover as its site answers, or that site runs 044f7a6 |
| [qemu-reaches-other-desktops](bugs/qemu-reaches-other-desktops.md) | A QEMU that a script wraps can make sockets anywhere |
| [paused-desktop-cannot-move](bugs/paused-desktop-cannot-move.md) | A virtual machine that waits for its site lease cannot be drained, nor can a desktop whose disk request does. The move says so |
| [restart-erases-replaced-image](bugs/restart-erases-replaced-image.md) | An image that was replaced before the upgrade can still be erased early, if its file was once an erased desktop's |
| [foreign-ledger-same-names](bugs/foreign-ledger-same-names.md), [old-backup-mixes-stores](bugs/old-backup-mixes-stores.md), [v3-delete-erases-later-checkpoint](bugs/v3-delete-erases-later-checkpoint.md) | Some files of earlier releases are still not told apart |
| [yes-unbound-to-plan](bugs/yes-unbound-to-plan.md) | Nodes that have restarted forget a plan that was read on another machine |
| [two-processors-run-stale-code](bugs/two-processors-run-stale-code.md) | On few cores, most moves of a busy emulated guest now [add over 500 ms](costs-of-version-5.md#a-busy-virtual-machine) to its user's round trip |
| [slow-guest-loses-keys](bugs/slow-guest-loses-keys.md) | A tablet's clicks can be lost if only the guest's processors stall |
| [ejected-card-stays-gone](bugs/ejected-card-stays-gone.md) | A guest that ejects its disk, restarts and is paused, all within a second, does not boot |
| [restored-roster-trusts-expelled](bugs/restored-roster-trusts-expelled.md) | Sites that were expelled whole are believed if they are half of the others. Nobody has checked the proof |
| [input-after-revocation](bugs/input-after-revocation.md) | What QEMU has already taken still reaches the guest |
| [chown-makes-power-cut-a-restore](bugs/chown-makes-power-cut-a-restore.md) | A `chown` while the daemons are stopped still passes for a restore |
| [late-orders-by-clock](bugs/late-orders-by-clock.md) | Dates still rank two moves if the host is down or its clock is set back, and two pauses of which no site saw both |
| [busy-cores-long-freeze](bugs/busy-cores-long-freeze.md) | [Full cores](bugs/cutover-tests-starved.md) still stretch a pause that meets a fault, and the rolling restart on crowded cores has not been shown to keep 500 ms |
| [kvm-unguarded](bugs/kvm-unguarded.md) | KVM is allowed, and has never been run |
| [silent-site-blocks-orders](bugs/silent-site-blocks-orders.md) | A recovery still waits for every site. Nobody has checked the proof that it must |

## Not attempted

- **A stolen node.** A node can write to its own site's ledger, and so reach that site's desktops.
- **Availability.** An export ignores the uplink's schedule.

## Seen once, and not explained

- Under random faults, two stops were listed 0.6 and 1.4 s too short, and on crowded cores one move arrived 66 s after the last fault.
- On crowded cores, a rotten block that `site recover` had given up was still under its alarm a minute later.
- On crowded cores, `TestWaitingStandbysCostTheirLinkLittle` twice counted about 4,000 bytes a second, where it usually counts 70.
- A reboot of 9.1 s was listed as 7.5 s, and a slow reader of a guest's port stalled for 18 s and was reset. Both were at 044f7a6.
- `TestElectionTakesUnderASecond` fails for about one seed in 400 when the leader is cut off inwards. `TestRandomRestoresLoseNoLaterCheckpoint` once had a site that was not back in 30 s, on a tree that was never merged.
- `node remove` of a node whose disk hung once waited for over a minute.
- On a machine with two to five times as much work as cores, `TestCancelInEveryStateTwiceAndRacingTheRelease` had no cancel that won its race of 20 ms, and `TestACrowdOfRequestsArrivesAndRebootsNobody` had a freeze of 591 ms. That build still paused on busy cores.
- In one run of five, on crowded cores, `status` hung in an emulated cluster whose clock had been two months ahead, also after its daemons' restart.
