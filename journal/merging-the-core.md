# Merging the core

The core is the work of 6c2b1869 on moves ahead, speed, shared patches, off-site copies and snapshots. It was written against 044f7a6, and merged once onto 7abad894 in b3a9f887.
This entry covers its second merge, with the rules that came after 7abad894: protocol version 6, the week's lease, twins, witnesses of checkpoints, and the check of sealed memory before RELEASE.
53 files conflicted, and 5 more in a later step. Where the two differed, the later rule holds.

The sections up to the failures in CI describe the branch before its review, which [off-site-copies](off-site-copies.md), [only-copies](only-copies.md) and [tests-that-the-core-changed](tests-that-the-core-changed.md) record. **Nobody had then reviewed either merge.** The first had lost four things in silence, which are listed below. Expect more of that kind in what has not been run.

## Decide first

**Both sides call themselves protocol version 6.** That is right only while no release has spoken version 6 without the core. A node of such a release cannot decode ledger commands 210 to 233 and 250, or site messages 186, 187 and 200 to 210, and would be taken for one that can.
It would also hash to other states, since the core gates changes inside `apply` on `Version6`. If there is such a release, the core needs version 7.
`git diff RELEASE -- '*.go' | grep '^+.*Version6'` lists the lines to change, among them `snapshots.older`, which tests for `Version6-1`.

No number clashed: not of ledger commands, site messages, move frames or proto fields. The compiler and protoc refuse a repeated one.

## Resolutions that needed a decision

| Where | The clash | What holds now | Turned down |
|---|---|---|---|
| `host/machine/check.go` | Each side had its own fingerprints. The core's are seeded, and bound to a page's hash | `Verify`, `Rehearse` and `Reach` keep their shape, and use the core's. A check clones the tree, compares its root with the one that was sent, and holds each page to that clone. In a pause, a page that fails its fingerprint is hashed before it counts as missed, since a reader from before the pause may have noted an older one | Two sets, which would cost a second pass at each scan |
| `Machine.Audit` | The core's trusted fingerprints | It hashes every page, so `fully_hashed` means what it says. `Settle` still trusts the fingerprints of a leftover | |
| `Leftovers` | No new process can map a sealed memory for writing | The sealed one is kept as it is. `Pool.Receive` copies it, by `Region.Unsealed`, when the desktop returns. `Follow` passes over it | A copy in `Keep`. That would let `Follow` work, but holds the memory twice when no room is promised for it, for each desktop of a drain |
| `memory.Region` | The core shares one mapping among `Dup`s | Being sealed is shared with it. `Zero` refuses before it clears a huge page | |
| `send/checkpoint.go` | A checkpoint waits for witnesses, and an off-site copy goes on record with it | Blocks go first. The checkpoint follows once it is covered, and only then is it made durable and recorded. A renewal that is not covered counts as tried | |
| `site.Config.Speaks` | Its last user had gone | It stays, for snapshots and polls | |
| `cli/portable` | The core moved the users' commands there | `--through`, `--follow`, the farewell and the broken pipe's handler went with them. `nodump` stays in `cli.Run` | |
| The forecast | One side stated cores as a limit, and the other forecasts them | The core's forecast and test. | |
| `docs/console.md` | The core had cut it | The later text of the two sections that conflicted | |
| `e2e/ahead_test.go` | Two unrelated files | The one that builds what others run is `prebuilt_test.go` | |

## Faults that a clean merge brought in

| Fault | Now | Test |
|---|---|---|
| A newcomer saw a leaver's snapshots, and kept their bookings | A snapshot records its user's generation. Bookings and uses end when the name passes to another person | `TestANamesakeSeesNoSnapshotOfALeaver`, `TestBookingsStayWithAPersonAndNotWithTheirName` |
| A ninth rollback dropped the undo that had the user's latest work | No undo is dropped by count. The API refuses a rollback once there are 32. To keep the first of a series would have had to guess what a series is | `TestARollbackIsRefusedRatherThanDropAnUndo`, which does not go through the API |
| An audit trusted fingerprints | As above | `TestAnAuditTrustsNoFingerprint` |
| A sketch was mapped, so a hung disk could stop the daemon | Each layer's share is read into RAM, 512 MiB in all at most | `TestALookupInASketchNeedsNoDisk` |
| An off-site copy was begun that would pause its desktop | `Agent.SpreadDisk` asks what `Spread` does | `TestNoOffsiteCopyIsBegunThatWouldPauseItsDesktop` |
| An off-site copy counts as a standby, so a cut paused every desktop | It still counts, since it can be booted. The week's lease is the cure. With `site_lease = "1m"`, and until most sites are upgraded, a cut stops every desktop | `TestAnOffsiteCopyPausesNothingInACut`, for six days |
| A deleted desktop kept its off-site disk | That is the rule, until it is erased | `TestARestoredSiteKeepsOnlyTheOffsiteDiskOfADeletedDesktopAndOnlyUntilItsErasure` |
| `snapshot clone` was refused, and its layer was not on record as an upload | Its signature covers the fetch of layers under the new name, and it stores them as an import does | `TestASignedCloneLetsNodesFetchOnlyItsOwnLayers`, `TestSnapshots`. A clone that fails half way has none |
| `desktop export NAME@SNAPSHOT` was refused | A snapshot is known by its content, so its desktop may be out of reach | `TestAnExportOfASnapshotNeedsNoDesktopAndStartsAgainOnlyOnTheSameContent` |
| A rollback wrote past the checks for a site that is cut off, or a disk that may be stale | Snapshots and guests share `diskAnswers` | `TestASiteWhoseLeaseHasRunOutNeitherTakesASnapshotNorRollsBack`. The stale disk has none |

The two tests of the lease were seen to fail without their fixes. The others were not tried so.

The first merge had lost `user bulk-remove`, the bound on a review's questions to many silent sites, and the refusal of a UEFI disk with `--guest qemu`. It also had `desktop bulk-create` set a commute twice, the first time bound to no revision.
All four are mended, and the last two have not been run on real processes. `ledger.Lend` had no caller, and is gone.

## Tests that were changed

Somebody else must check these.

| Test | Change, and why |
|---|---|
| `TestHistorySurvivesTheLossOfEitherSite` | It was no loss. The simulated operator gives an order at any node, and sometimes chose the lost site, which was cut off and still on. That site is now switched off before the rollback. 200 seeds pass |
| `TestUsersAndTheirTokens` | It was no leak: every procedure refused. It wanted an answer from `ListOwnDesktops`, which left with the users' page. Put that part back with the page |
| `TestARestoredSiteGivesUpTheStandbyOfADeletedDesktop` | It has a third site, so that the standby is not the off-site copy |
| `TestNamesStayUniqueUnderPartitionsWhileSitesComeAndGo` | It waits out the lost site's lease before it wants silence. It had passed when the sites' questions happened to leave a gap, and fails without the core too, at seed 21 |
| `TestAMoveThatWaitsGivesWayToARescueAndThenGoesOn` | It no longer waits for the alarm before the rescue. A drain now begins after 5 ms and not 200, so in 4 to 7% of seeds the rescue is over first |
| `TestLayersAreCollectedOnlyWhenNothingNeedsThem` | It is as it was before the core, without `Lend` |
| `TestAUsersSnapshotsCrowdOutNoOthers` | All 50 undos stay |
| `TestADamagedSketchCostsOnlyBytes` | It reads the damaged file again, as a restart would |
| `TestSnapshots`, `TestDesktopsThatNeverLeftALostSiteComeBack` | They give `--switched-off` and `--any-plan` |
| `TestAnOpenDiskOutlivesAPowerCutAndEndsAtARestoreInPlace` | The error also names a rollback |

The core itself takes lines out of some 40 older test files, and none of that has been read or restored: `git diff --diff-filter=M RELEASE -- '*_test.go'`. Those known to be looser are `TestAfterEachAbortNothingIsLeftButTheStandby`, `requireSound`, `TestALinkThatCannotCatchUp…`, `TestEveryCopyIsErasedInTime…`, `TestADesktopWhoseResizeARestoreHasUndone…`, `TestAFlowThroughAThirdSite…`, `TestAFileThatIsSavedAgain…` and six tests of `playMonday`.

## What has been run

The branch has all of e97c3557. Its last seven commits merged cleanly, and came after most of these runs.

| Check | Result | After those seven |
|---|---|---|
| `go vet -tags external,long ./...` | Passes | Passes |
| `golangci-lint` with both tags, `go mod tidy -diff`, the console's `tsc` | Pass | Not run |
| `go test ./...` less `lab/e2e` | Every package passes | `api`, `cli`, `control/ledger` and `guest/qemu`, which changed, pass |
| `go test -tags long ./internal/lab/sim` | All 595 pass | The short scripts of twins, rollbacks and off-site copies pass |
| `go test -tags long` of `control`, `policy` and `lab/day` | Pass | Not run |

None of these fails at its usual seeds. Two scripts fail at other seeds, and are listed under `control` below.

These 42 of the 396 tests of `internal/lab/e2e` passed once each, on loopback and on busy cores, so no length of a stop was judged. They ran before the last two steps of the merge and the last few fixes.

| Subject | Tests |
|---|---|
| Snapshots | `TestSnapshots`, `TestRandomSnapshotsReadBackExactly`, `TestANamesakeSeesNoSnapshotOfALeaver`, `TestAChainOfExportsIsReadByQEMUAndImportedAgain` |
| Off-site copies | `TestAClusterOfOneSiteSaysThatItHasNoOffsiteCopies`, `TestADiskThatOutrunsTheLinkStillGetsAnOffsiteCopy`, `TestAStandbyIsTheOffsiteCopyUntilItsDesktopIsErased`, `TestDesktopsThatNeverLeftALostSiteComeBack` |
| The data path | `TestIdleDesktopsGoAheadOfTheirUsers`, `TestADrainStartsFromTheHeirsCopyOfTheMemory`, `TestAFileThatIsSavedAgainIsMadeFromTheStandbysOldOne`, `TestAPublishedPatchIsNotSentAgain`, `TestARolloutThatWillSaveCopiesGoesBeforeThem`, `TestMovesOverLinksThatOutrunZstd` |
| The check of the memory | `TestAMoveWhoseChecksAreLateGoesOnlyWhereAnOperatorAllowsIt`, `TestAMoveWhoseTrackerMissedAWriteSaysSo`, `TestAWriteThatTheTrackerMissedArrives`, `TestASourcesNextDaemonFindsAMissedWrite` |
| Releases | `TestAnUpgradeFromTheLastReleaseRebootsNoDesktop`, `TestEveryStoredFormatStillOpens`, `TestEveryStoredFormatOfABackupStillOpens` |
| Lost sites, restores and power cuts | `TestADeletionThatWouldNotOutliveItsSiteIsRefusedOrSaysSo`, `TestAFalseWordLeavesTheOldCopysWritesForExport`, `TestALostSitesDesktopIsCopiedWhileAnotherSiteIsSilent`, `TestASilentSitesDesktopIsCopiedAndStaysWhole`, `TestAPowerCutWaitsForNoSilentSiteThatHasACheckpointAndIsAskedFor`, `TestAnOnlySiteLetsNobodyInAfterASignOfARestoreUntilAnOperatorSaysWhichItWas`, `TestAnOperatorChoosesBetweenTheCopiesThatTwoRestoresHaveLeft`, `TestTheHelpdeskEndsEveryWaitAfterAPowerCutInOneStep`, `TestAnExpelledNodeKeepsNoProcessOfADesktopThatHasLeft` |
| Users and operators | `TestUsersAndTheirTokens`, `TestASheetOfPeopleWhoHaveLeftIsShutOut`, `TestANewUserBehindACutSharesNothingWithTheLastOfTheirName`, `TestASiteThatIsCutOffTakesRevocationsByItself`, `TestAUserSignsInAtASiteThatTheirFileDoesNotList`, `TestAUserWhoIsKeptOutIsToldWhy`, `TestAUsersDiskIsNotPublishedByItsHash`, `TestEveryWayIntoADesktopLeavesAnEvent`, `TestAJoinTokenWorksOnceAndOnlyForItsCluster`, `TestCommandsThatServeOutliveTheReadersOfTheirOutput`, `TestLayersAreCollectedOnlyWhenNothingNeedsThem`, `TestMetricsAndHealth` |

`TestAnOpenDiskOutlivesAPowerCutAndEndsAtARestoreInPlace` failed on an error's wording, and has not finished a run since its change. One run of `TestNothingGoesAheadToASiteOfTheLastRelease` built a tree in the middle of a merge, and says nothing.

**Not run to an end:** the other tests of `internal/lab/e2e`, which include every fault in a cutover, every virtual machine, the console and the other tests of two releases; every other test with the tag `external`; `tools/audit`; the models of `spec`; the race detector; `.ci/run`; and every scenario, benchmark and figure.

## What is left, by folder

| Folders | Work |
|---|---|
| `proto`, `node`, `.ci`, `docs`, `lab/e2e` | Settle the version, and start CI. Five new tests skip themselves, in `export_bench_test.go`, `fleet_upgrade_test.go`, `linux_flows_test.go`, `offsite_shaped_test.go` and `snapshots_cost_test.go`. The manual lacks off-site copies, to which two pages link, and most new commands and settings. The changelog has nothing. |
| `control` but for `snapshots`, `spec` | Read: see [off-site copies](off-site-copies.md#under-the-weeks-lease-witnesses-and-generations). A rebalancing leaves held desktops alone, and its failure is no try of a drain. `TestAMoveThatGaveWayToARescueCanBeCancelled` no longer waits for an alarm that a quick rescue spares. The other script had found [a real fault](bugs/failover-returns-to-hung-host.md) |
| `host/machine`, `guest`, `move/preload` | Done: see [leftovers](leftovers.md#since-memory-is-sealed) and [the account](fast-path-account.md#after-the-merge). `check.go` was read, and nothing was found. It reads 8 GiB in 109 ms, against 95 before the merge, in one run each |
| `move/{send,source,receive,session,standby}` | Read. With witnesses, a copy was on record at most 1.1 s after its moment, in 30 renewals on loopback |
| `move/{catalog,codec}`, `storage/image`, `host/depot` | Done: see [published-layers](published-layers.md#once-indexes-were-in-ram). No private layer is offered or searched, but [an import could leak a disk](bugs/import-follows-a-users-backing-file.md) |
| `control/snapshots`, `storage/{archive,store}`, `host/disk`, `move/ferry` | [Done](only-copies.md) |
| `api`, `cli` | Done. `signed_in` and `signed_out` are never set until sign-on is back. A list's `brief` was ignored and is gone, so lists of many sites are as slow as before the core |
| `policy`, `net`, `base`, the rest of `lab` | The looser tests.  The month's figures |

## Bringing the rest back

`git revert f938df88` brings back UEFI, the check of KVM and the screen, with conflicts in 7 files. `git revert bd51e5d0` brings back the users' page, WebSockets and sign-on, with conflicts in 13. Each was tried alone, and neither was resolved.

## Failures in whole runs of CI

The merged core failed four tests in its first run, and five measurements counted as skips. The second run had off-site copies' fixes, the guest and the alarms, beside other work at a load of 200 to 330.

| Test | Cause | Now |
|---|---|---|
| `TestARolloutThatWillSaveCopiesGoesBeforeThem` | It read a standby's lag, which is given only while the keeper holds what was measured. It had passed because no batch had landed yet | It counts the bytes on the standby's disks, against the same half of the copy |
| `TestTheConsoleSaysWhyADesktopDoesNotRun` | The site was killed before the console had heard that the desktop was back | It waits for that site's count to fall and rise |
| `TestARestoreOfEverySiteRevivesNoTokenAndNoCredential` | Daemons stood still for 1.5 s, so the order was refused for a silent site, and not with the expected words | Every try must be refused, and one with those words |
| `TestALinuxGuestArrivesAfterAnAttemptWhoseReadyWasLate` | A new assertion forbade a case that the receiver provides for: loading the devices changed the memory, which is then sent again. Which pages changed is not known, and four more runs did not show it | The assertion, which came with the guest, is taken out again. The retry inside a site must still arrive whole, but **no test shows that it spares the memory's second sending.** My first replacement could never fail, as a second reader saw. A bound on the bytes told 1.8 MB from 23.5 with `pour` taken out, but may depend on which node had the desktop before |
| `TestASiteWorksOnThroughALongCut` | 15 requests for a disk took 508 to 714 ms, in 50 s in which every desktop was three times slower | Unchanged |
| `TestAWaitingConnectionIsResetWhenTheGuestRestartsItself` | **Not found.** A new guest showed its prompt, and its first command had no answer for five minutes. No node logged anything | Unchanged. Over 700 more boots and logins, at a load of 200 to 330, did not show it. It is among the [open leads](open-bugs.md) |

The third run, of b1aef3a6, passed whole in 29 minutes, with about seven cores of other work at idle priority beside it. It had no long cut.
