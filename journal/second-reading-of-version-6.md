# A second reading of the tests that changed with protocol version 6

Somebody who wrote none of them read every changed or deleted test since 7abad894, the new CI, and the code that writes into QEMU's memory.

## The writes into QEMU

**One way to write the wrong thing.** A step took the monitor's `stop` to mean that the clocks stood. On a guest that has suspended itself, QEMU 7.2 answers that command with success and does nothing. The firmware offers no such state, but one write to a port enters it. The two words are then offsets from the host's clocks, and in one second the steps put the clock 184 s ahead and the cycle counter far off. A step now needs the status `paused`. `TestNoStepIsWrittenIntoAMachineWhoseClocksRun` failed before that.

No way was found to write in the wrong place.

| Case | Why it is safe |
|---|---|
| KVM | The memory is never opened |
| A build that lacks the symbol or only imports it, or a wrapper that stays the parent | Nothing is found, and nothing is written |
| Another layout | Both words lie inside the symbol, and held what a save had just written. The only other word that can equal one is the last reading of the cycles, which QEMU corrects |
| A process ID that is used again | A step follows an answer of the monitor, so that QEMU had the ID when its memory was opened |
| A pause or a save meanwhile | Each takes the monitor's lock, which a step holds |

Only Debian's QEMU 7.2 was run.

## CI

The old script's commands were compared with the new plan. Tags, flags, seeds and the skips that are allowed are the same, and nothing is retried. Of the tree's 2,611 tests and fuzz targets, a whole run passed all but the five that may skip. The output of an old run was no longer on record.
A failed assertion, a panic, an exit, a skip, a failed build, a job that runs no test and the time limit each fail the run. Only `.ci/changed` needs git's history. All that is fetched, the guests' kernel and the old releases' modules too, is fetched before any job loses its network. That was read, and not run on a new machine.

What did change makes passing no easier: the audit shares the machine, and a cutover's cluster is promised 2.5 cores where it had four.

**[The test of a slow port](bugs/slow-port-test-race.md)** was wrong. The schedule gives the first move all that it can use, by design, and the test's rig keeps wiping the record by which a move that sends nothing loses its rate. So the stall was the rig's. The new test also asks that both moves have a rate at once.

## Tests that were put back

These went with protocol versions 2 to 4, though their rules still hold. All pass, on 12 or 20 seeds.

| Test | How it runs now |
|---|---|
| `TestABorrowedCheckpointReplacesNoLaterOne` | The node is behind its ledger. It fails without the check in `obtain` |
| `TestAnUpgradeFencesNoSiteThatWasLostBeforeIt` | With cold upgrades. It fails if a presumed loss counts as fenced |
| `TestASiteThatIsTheLastToStartOnThisReleaseIsNotTakenForRestored` | From versions 2 and 5 |
| The four of `internal/lab/sim/mixed_test.go` | From version 5. The simulation's old nodes are this release's code under an old ledger |

## Changes that look looser, and stand

- `TestAPauseBeginsAsTheWritesInFlightEnd` no longer asks that no pause be abandoned. That failed in 11 of 1,200 plays at 7abad894, and in 10 now, so nothing has got worse.
- `TestAWaitForTheNewHostsLeaseCountsInTheReportedFreeze` is unchanged, and fails on a seed or two of a hundred, as it did at 7abad894. The desktop then runs where the script expects it to wait, and no invariant breaks.
- In the half of the random seeds that have a week's lease, a lost site is switched off. Only the other half leave one on.
- `TestARecoveredDesktopWaitsForASecondCopyOfItsLayers` waits out a lease of 10 s, since it deletes layers behind their nodes' backs.

No invariant of the simulation, the models or the audit was relaxed. The saga of restores lost an exemption.

## The 47 bugs that left the known issues

| | Bugs |
|---|---|
| Assumptions, of which a test shows what is left (7) | two-old-disks-boot-unnoticed, put-back-with-memory, vmclock-save-reboots, clock-stands-still, late-declare-lost-node, truncated-raw-imported, unix-socket-never-reset |
| Gone with the old ledgers (6) | declared-lost-site-still-runs, declare-lost-resumes-old-state, resumed-desktop-has-unlisted-standby, resumed-desktop-forgets-assign, v3-delete-erases-later-checkpoint, v3-wrong-word-loses-checkpoint |
| Reported or made harmless, so the old assertion still does not hold (4) | erased-namesake-stays-aside, erasure-misses-set-aside, forecast-ignores-cores, chown-makes-power-cut-a-restore |
| Listed again (1) | source-crash-leaves-no-checkpoint, whose window of one commit had neither a row nor a test |
| Fixed, with a passing test that the bug's file names (29) | api-ignores-unknown-fields, drained-twin-displaces-newer-disk, erased-desktop-comes-back, foreign-ledger-same-names, guess-outlives-lost-site, history-inexact, late-listener-boots-old-disks, late-orders-by-clock, lost-desktop-keeps-leavers-name, move-stops-guests-timers, new-site-refuses-moves, node-invents-token, old-backup-mixes-stores, port-reset-before-server-reads, reboot-hides-stop-before-it, restart-erases-replaced-image, restored-site-runs-stale-copy, restored-twin-kills-live-desktop, second-restore-runs-twice, site-removal-shuts-users-out, site-restore-goes-back, slow-guest-loses-keys, split-delete-keeps-leavers-token, stop-forgotten-by-restart, two-site-restore-drops-moved-desktop, unknown-site-outlives-those-that-are-off, unused-twin-displaces-newer-disk, wrong-memory-runs-on, yes-unbound-to-plan |

Three of the last keep a remnant, which their files state. An unlabelled ledger of another cluster still opens in a folder that has had no label. A daemon that ends within one commit still forgets a stop. And a guest's server still has only 10 s to read a closed client's input.
