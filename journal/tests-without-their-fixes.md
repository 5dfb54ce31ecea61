# The bugs' tests, run without their fixes

Many tests in [bugs/](bugs/) had never been seen to fail. So the heart of each fix was undone, by someone who wrote none of them, and the tests that its file names were run.
That was 195 changes for 156 bugs, at 367d2f6. Each forced one condition, or emptied one function, behind a switch in a copy of the source. Every test that a file names exists.
The tests on real nodes were also run with no switch set, under the same load, and passed.

| Result | Changes |
|---|---|
| A test failed | 176 |
| A test hung until its time limit | 7 |
| Every test passed | 12 |

## Tests that passed without the fix

| Bug | What was undone | Why it passed | Now |
|---|---|---|---|
| declare-lost-misses-moving-desktop | A site answers for a desktop that has left it | The move never fell between two answers | A new script puts it there |
| twin-purge-ends-live-desktop | The check for a forced ledger's epoch | The purge always came before RELEASE too | Half of the plays send it only afterwards |
| node-remove-loses-image | The removal's wait for two copies | The nodes copied the layer in time anyway | They are kept from it at first |
| eviction-trusts-hostless-site | The use of the answer | Only the answer was tested | A standby is crowded on real nodes |
| rolling-restart-freezes-move | The daemon's call to finish its cutovers | Only the simulation called it | A real daemon is stopped after OPEN |
| strangers-pin-memory | The limit on a stranger's bytes | No stranger sent any | A new test does |
| strangers-pin-memory | The server's use of the pool | The test made its own server | A real node gets 2,100 connections |
| history-loses-events | Reading stored events back | The test killed a node that was not the signer, and so never had the event | It kills the signer, once that has no leader |
| console-conns-fill-desktop | The wait for a client to go | Only the look at the socket was tested | The wait is too |
| full-site-says-not-ready | The reason | The move failed elsewhere first | The simulation checks each reason |
| rounds-never-refused | The sender's word that it has asked for no load | The policy is tested alone | `TestThePolicyHearsThatNoLoadHasBeenAskedFor` |
| spill-exceeds-limit | Counting whole pages | Small files are merged, so the pages hardly add up | `TestASpillCountsAsWholePagesAndAnInode` |

Each now fails without its fix.

## Tests that hung

The tests of strangers-pin-memory and expired-admin-keeps-disk now fail after a minute.
Those of stalled-save-blocks-moves, silent-move-never-fails, qemu-outruns-its-lease, dead-site-keeps-client and drain-waits-for-degraded-site still show their bugs only by the time limit of `go test`.

## Bugs whose tests failed at once

A number counts the parts of a fix that were undone one at a time.

| Rank | Bugs |
|---|---|
| Worst | busy-vm-stopped-by-move (2), census-awaits-former-voter (2), client-sticks-to-node-without-quorum, cut-upload-looks-complete, damaged-last-copy-wiped (2), dead-site-holds-uplink (2), declare-lost-silent-third-site, disk-serve-outlives-start, emptied-store-spreads (2), empty-data-folders-wipe-site, expelled-node-gets-credentials, export-replaces-file, foreign-ledger-takes-site (2), full-host-reboots-its-desktops (2), grown-disk-loses-checkpoint, grown-disk-loses-notes, half-close-cuts-upload, hangup-looks-complete, hung-host-disk, invitation-outlives-revocation, late-declare-lost-node (2), late-site-recover-locks-out (3), late-site-recover-other-block (2), lost-ledger-sweeps-replicas (2), namesake-deletes-resident (2), old-folder-rolls-back-all (3), removal-vacates-last-standby, renamed-nodes-sweep-replicas, restarts-erase-last-checkpoint, shared-run-dir-kills-desktops (2), shrunk-standby-downs-site, stale-node-takes-site, two-replica-freeze (2), unreadable-sector |
| Next | audit-blames-new-host, boot-crowd-stalls-disks (2), broken-move-retried-without-limit, compaction-fills-full-disk (2), compare-tracker-overcommits, connect-hangs-after-declare-lost (2), connect-keeps-old-gateways, cut-off-site-keeps-standbys, deleted-desktop-is-recovered (3), emptied-run-dir-hangs-disks, erase-repeat-refused, erase-takes-layer-of-rollout, firewall-drops-move-reset, guest-broadcast-reaches-nodes, guest-flows-never-freed (2), host-without-peers-never-resigns, hung-qemu-move-never-ends, late-move-by-clock, late-push-after-rm, layer-wait-blocks-moves, new-site-misses-loss, no-reset-after-guest-restart, older-site-erases-orphans, one-sided-site-loss (2), one-user-fills-gateway, porter-never-gets-pushed-layer, recover-overwrites-checkpoint, restored-site-runs-stale-desktops, signer-readdress-never-spreads, site-clocks-erase-deleted, site-recover-doubles-names, site-recover-hides-risk, site-recover-runs-desktop-twice, site-recover-strands-names, site-removal-drops-last-copies (2), slow-disk-called-damaged, slow-supervisor-orphaned, standby-lacks-private-layer (2), throttled-source-long-freeze (2) |
| Least | compare-move-refused-late, emptied-run-dir-leaks-guests, late-token-issue (2), orphan-nobody-can-decide, refusals-blamed-on-link, refused-recovery-never-ends, restart-on-slow-disk-stalls, starved-node-blamed-on-disk |
| Found later | assign-misses-token, brief-eio-reboots-desktop, bulk-create-unusable-site (2), connect-fails-at-cut-off-site, connect-moves-pinned-desktop, console-figures, damaged-standby-folder-stays, disk-serve-outlives-second-recovery, disk-serve-outlives-site-recover, disks-newer-than-ledgers, down-node-blames-scheduler, drain-ends-with-one-copy, empty-allow-list-leaks-by-dns, export-revives-erased-layer, full-porter-blocks-push, hiccup-holds-moves, late-purge-takes-later-standby, late-remove-after-drain, late-token-after-revoke, linked-qemu-never-boots, list-lags-behind-order, list-misses-moving-desktop, lost-answer-import-refused, lost-mark-fills-standby, marks-go-back-too, missed-write-says-match, mounted-device-imported, old-supervisor-rebooted-by-move, outlived-ledger-disowns-desktops, outward-port-reuse-hangs, outward-reset-looks-complete, port-dial-times-out, port-stalls-after-outage, power-cut-holds-moves, push-fills-site, qemu-reads-keys, queued-move-refused, ready-ignores-third-replica, recovery-boots-rotten-checkpoint, recovery-drops-unseen-checkpoint, refused-create-in-history, refused-import-keeps-disk, removal-spends-failover-room, resignation-outlasts-fault, restored-folder-keeps-erased-disk, rush-blames-wrong-link, seal-by-root-hash (2), shared-eio-downs-site, shared-full-reboots, shared-hang-reboots, silence-told-late, skew-lists-private-layers, slow-link-never-exports, start-refused-in-empty-site, superseded-move-sent-nothing, unix-upload-hangs, user-revocation-by-clock, wiped-source-keeps-checkpoint |

## The later fixes

The same was done at 328791d, with 53 changes for 45 bugs that had been fixed or narrowed since.

| Result | Bugs |
|---|---|
| A test failed | accept-error-ends-connect, backup-mixes-two-stores, clients-trust-expelled-node, closed-client-loses-input, discard-erases-set-aside-disks, disk-served-before-verdict, doubt-refuses-new-token, drain-ignores-set-aside-disks, emulator-memory-not-counted, ended-token-leaves-guest-waiting, forks-share-a-term, full-desktop-drops-silent-client, hangup-leaves-socket, held-move-forecasts-arrival, idle-stop-ends-disk-serve, lagging-node-denies-desktop, lagging-node-refuses-new-token, lookups-use-up-flows, move-loses-mouse-clicks, node-export-cuts-grown-disk, node-export-saves-half-replica, old-admins-cannot-sign, passphrase-file-keeps-bom, piled-stalls-recorded-as-one, power-button-dropped, pre-upgrade-backup-runs-twice, reboot-length-too-short, repeated-restore-overtakes, restore-within-an-epoch, restored-copy-moves-on, restored-folder-keeps-private-layer, review-trusts-older-sites, rot-taken-for-torn, rotten-block-holds-all-writes, slow-exit-looks-like-crash, slow-port-never-drained, stuck-moves-hold-drain, two-old-disks-boot-unnoticed, two-replica-freeze, upgrade-surrenders-real-desktop, wake-asks-once, yes-outruns-plan |
| A test hung | restored-non-voter-never-joins, abandoned-connections-pile-up |
| **Every test passed** | vm-freeze-too-short, with the receiver's wait for the warm-up taken out. `TestAnImageHasItsEmulatorsWarmUp` now fails without it |

## The last fixes

The same was done at 8580f9e, with 68 changes to the fixes since 245c431. A test failed for 61, and hung for the non-voter's question to the voters. The other six passed, and now fail.

| Bug | What was undone | Now |
|---|---|---|
| no-replica-no-way-out | A recovery marks no desktop that it leaves without a disk | `TestARecoveryThatLeavesNoReplicaSetsNoCheckpointAside` |
| twin-outlives-upgrade | An arrival ends the record of a twin at that site | `TestADesktopThatArrivesHasNoTwinAtThatSite` |
| restored-site-forgets-standbys | A copy that may be a twin's is not listed | `TestAStandbyThatMayBeATwinsIsNotListed` |
| non-voter-stays-on-in-restore | The real daemon's new incarnation | `TestANonVoterThatStaysOnWhileTheVotersAreRestoredBeginsAgain`, on real nodes |
| harmless-plan-binds-nothing | `--not-restored` names its review | `TestAnOperatorLetsDesktopsLeaveARestartedSiteWhileAnotherIsOff` has a second restart |
| sweep-ends-replacement-token | Asking for ages at a sweep | [Its test](independent-check.md#tests-that-were-changed-between-245c431-and-8580f9e) loses the earlier questions |

The alarms about twins and a removed voter, and the disks that `declare-lost` counts among its risks, were not undone.

## What this does not show

- Where a fix has a unit test, the change was made in that unit. A caller that stopped using it would often pass, as several rows above show.
- Bugs that are still open were left out, and a few small later fixes, and those fixed in the pages' scripts: notes-lost-after-recovery, notes-doubled-in-composition, forecast-shown-stale and console-late-undrain.
- So were stop-cuts-power-in-upgrade, grown-disk-at-older-site and lost-old-node-blocks-set, which were fixed by dropping 5ede9da.
