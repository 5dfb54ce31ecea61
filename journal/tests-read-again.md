# The tests that changed between 044f7a6 and 77613513

Every test and checker of 044f7a6 that lost or changed a line was read, with `.ci/run` and the models. A model that wrote none of the changes read them. Mechanical changes are left out.
"Follows" means that it follows a documented change of behaviour. Only what is said to have been run was run.

## Still weaker

| File or test | What changed | Verdict |
|---|---|---|
| `TestRestoresDuringAnUpgradeLoseNoLaterCheckpoint` (62e958b0, 78d5e984) | Half of the restores booted before the review had shown anything, and then none at a site of protocol version 3 | That hid a loss, at seed 23, which is open as [v3-wrong-word-loses-checkpoint](bugs/v3-wrong-word-loses-checkpoint.md) with a test of its own. Such sites boot early again, and only the checkpoints of the epoch that they use again are excused. Of 900 seeds, [one](open-bugs.md#seen-once-and-not-explained) fails, as it did before |
| `.ci/run`, cutovers and distant guests | Eight clusters shared 6 cores, and now have 32. Two tests of distant guests run alone. Both changes came after failures | Weaker in load, with the same limits and seeds: real cutovers under faults no longer meet busy cores. The journal says so, and `busy-cores-long-freeze` and `slow-warm-up-long-freeze` are open with tests. `taskset` to 6 cores would restore it |

## Weaker, and restored

Another model made these repairs and the one above, after the reading.

| File or test | What had changed | Now |
|---|---|---|
| sim/provenance_test | The cases "data folders" and "only the desktops" went from two sites to one | Each runs on one site and on two |
| `opens` in sim/restored_access_test | It asked only the node that a/1 names as host | It asks every node of the site that names itself |
| `TestNodeCostsTheSameInALargerCluster` | The lease's idle bytes were counted apart, and bounded only for the ordinary group of nodes | The popular group has the same bound, of 16 for each site. It has 78 at 10 sites and 165 at 20 |
| `TestSeedsThatOnceFailed` | Removed, since its five seeds have become other worlds | Back, among the long tests. Each cause has a script too |

## As strict, or following the product

| File or test | What changed | Verdict |
|---|---|---|
| sim and e2e provenance_test, repair_test | Two restored disks must wait for an operator, and no longer boot with an alarm. Two sound machines must raise none | Stricter. The case that is still unnoticed is an expected failure, on one site only |
| restored_access_test | A restored registrar lets no ended token in. A user waits for the witnesses. After a backup in a review, a reassigned desktop belongs to nobody | Stricter; follows; follows (`backup-in-review-keeps-user`) |
| aside_test | Each of three nodes has the last copy in turn, and the disk's history is no longer reset | Stricter |
| e2e/mismatch*_test | The write is made at "received Opened", since an earlier one is now found in the pause. A late process is a new case | Follows. "has not confirmed" is now checked only in the simulation and in `verdict_test`, and by no real cluster |
| audit: `shownInDoubt` | It takes `unknown` as well as `held`. It still needs the flag of doubt and a fault that explains it | Follows. The fixture has no case for `unknown`, and `held` is still taken from this release too |
| audit: fault.go, waits, disk, exceptions | Three new kinds of fault, which excuse no reboot | As strict for every old kind. `off-wan` and `cut-neighbours` at the owner do excuse a long stop |
| audit: requests.go | A virtual machine's reported freeze may be as long as an earlier stop of the same move | Follows (3e221eea), with a test of both sides |
| lan/outward_test | The expected failure of a connection across a move is gone | Stricter: it passes in holder_test, over five moves |
| e2e/linux_outward_test | A move keeps a connection. The reset now follows the holder's crash, and has no bound of 2 s | Follows. The server's reset is checked in holder_test |
| wan/older_test | Removed with `AnyOlder` | Follows. `Speaks` is still checked through `Agreed` |
| store/tag_test, record/rot_test, outbound/names_test | More cases. A lost sector must always count as damage | Stricter |
| unsealed_test | The late seal across sites became a late OPEN, and an ailing third is listed after the arrival, within 500 ms | Follows (4ecba841, 7447a03b) |
| e2e/folders_test | No desktop may reboot. An export with no label needs `--unchecked` | Stricter; follows |
| sim and e2e restored_test, stray_test, superseded_test | A restored site boots only on its witnesses' or an operator's word, which the scripts give. `evictsAt` does not wait for a dead daemon | Follows. The scripts that judge an eviction's answer kill no keeper |
| `TestARestoreThatRedoesAMoveLeavesOneOwner` (new since 044f7a6) | 26418b00 dropped the single move, and 287ddae3 put it back. An unused copy now loses where it had won | Stricter: two cases became eight. The reversal follows `unused-twin-displaces-newer-disk` |
| `TestARestoreThatRedoesAMoveBesideASiteThatSaysLess` (new) | The disk is opened first, and the trigger also hides `InUse` | Follows the same fix. Its assertions and its run without the trigger are unchanged |
| `TestTrackersAgree` | The kernel may report four unwritten pages in a whole run | The test was wrong: `Scan` allows that. A missed page still fails |
| uplink_test | Flows forget their idleness while the test waits | The test was wrong. It wants the same rates |
| consensus/group_test | A mark outlives its daemon, as a real one does | Follows (b2968c11): a node with no mark now catches up first |
| holdup_test | A move is stopped by lost rounds, and not by a pause of moves | Follows: a rescue ignores that pause |
| stray_long_test, expelled_peer_test, linux_upgrade_test, lastcopy_test, session/slow_test, image_test | Limits and open bugs became fixes. A client still calls an expelled node, but with a signature that no node takes | Stricter, or follows |
| marks_test, suspend_test, namesake_test, follow/local_test, linux_warmup_test | Limits that were asserted became expected failures | As strict |
| lab/check, sim/plans.go, sim/rest.go | An ordered reboot excuses at most five minutes, and only the old process's requests. Copies set aside are counted | Stricter |
| sim/lostsite.go, desktop.go | Half of the lost sites stay on, cut off, and must stop in time. The lease is waited out. A held stale copy is not the desktop | Follows, with a new check of C1. Half as many seeds end a site outright |
| e2e steps | A daemon waits for the test only where a trap is set | As strict: only the test's own delay has left the freeze |
| release_test, upgrade_test | The last release is 044f7a6, and bd0bd81 is upgraded all at once | Follows |
| `.ci/run`, the rest | A skip fails CI unless it is named. The race lane skipped the simulation's scripts before too | Stricter |
| spec/*.pml | New flags and claims. `review.pml` suspends tokens until all have answered | Stricter, or follows |

## Changes after 77613513

Other models read these from their diffs alone.

| Change | Verdict |
|---|---|
| The audit's search for processes, `TestANewSiteWaitsForNoLossThatWasFencedBeforeItWasAdded`, and the logbook's tests | As strict |
| [The audit's rule for a move that gives way](bugs/audit-knows-no-rescue.md) | Not approved. A move that is dropped after a failed rescue, or after two drains, seems to pass |
| `resumesAfter` | Slightly weaker for its old callers. It gives leave only if that is awaited, and allows 3 s more |
| The random restores during an upgrade | It covers more, but an excused checkpoint stays excused |
| The tests and models of [lost sites that are off](bugs/true-word-wakes-fenced-site.md) | Nobody has read them |
| [PREPARED is repeated to date a pause](bugs/stalled-host-overstates-freeze.md#two-stops-of-the-source) | Approved. A repeat's arrival less its age is never sooner than the first could have come, so no freeze is understated by more than before. Traps spring once, on the first. 7abad894 ignores the new field, and already got repeats. There is one for each 50 ms until the last delta, which may be more than two |
| `impairedRound` waits until no node is on probation, after seed 973 | Approved. The round is about one impairment, and its set-up did not ensure that. The limit of 8 s stays, and probation must now end within a minute. No round times a move beside a node on probation any longer |
| `TestTrap14PollMeetsRelease` has 120 plays, and not 24 | Approved. The same 24 and 96 more must each keep the memory. Only its check that it has seen both verdicts is easier to meet |

## The cut of the API, and changes after a6f23d43

A model that wrote none of these read them from their diffs, and ran none. For the cut, each function of the changed test files was compared before and after, without letter case and qualifiers. All 111 tests remain, with their build tags.

| Change | Verdict |
|---|---|
| The tests that the cut moved | As strict. Only names and set-up differ, with the one exception below |
| `TestAListDoesNotSayThatADesktopRunsWhileItsLedgerRecordsNothing` | As strict. It is given `Stuck`, and both of its assertions on `neverApplied` are in `TestALedgerIsStuckOnlyIfItRecordsNothing` |
| e2e/waiver_test waits for the other sites' promises | Follows the new refusal, which has a unit test. No assertion changed |
| e2e/witnesses_test and recovery/word_test give `--others-wait` | Follows, since a forced ledger now refuses `--not-lost`. No real cluster now takes `--not-restored` and `--not-lost` in one order |
| turn/turn_test | Follows: a starved host is on trial for a minute more, and the tests assert that wait |
| `lateOpen` in e2e/cutover_test | As strict. OPEN is held for at least as long, and the step must still come. Those cases excused a long freeze before too |
| `TestMovesOverLinksThatOutrunZstd` has 16 MiB, and not 2 | As strict about what it names, since a return with no standby still sends over half. It would miss a return that sent a few MiB too much |
| `TestAUsersConnectionWakesAGuestThatHasSuspendedItself` takes the card down | The same assertion, and only the product can wake the guest. Slightly narrower: it no longer shows that a card which stayed up works after that waking. The test's first half still does |
| `TestStepsAndTerseFlowsHardlyChangeTheAnswer`, from 1% to 1.5% | Weaker, and reverted together with the change that needed it |
| The score's count of moves from a connected user (79921c93) | A narrower checker. It leaves out a user whom one cut has kept from the desktop ever since they sat down. That is sound, and three cases beside it must still count. Counts from before it do not compare |
| The tests of move/standby pass the time at which pages were read | As strict. They pass the present, which the code had taken by itself |
| pace/urgent_test, sim/outage_test, tools/ci's runner_test | Renames and wiring |

The two tests of the serial line in `tools/versus` now have QEMU listen. Their assertions are the same, but their author is this reader.

## The line of tools/versus

`TestTheLineFollowsTheGuestFromProcessToProcess` and `TestAFoldersNameStaysText` were read by a model that did not change them. QEMU now listens and the tool calls it, so the first swaps the two ends, and the second expects the new arguments. Both assert what they did.
