# Example alerts for Prometheus. They expect the nodes to be scraped in a job named driftdesk.
groups:
  - name: driftdesk
    rules:
      - alert: DriftdeskNodeUnreachable
        expr: up{job="driftdesk"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run 'driftdesk status'."
      - alert: DriftdeskSiteHasNoQuorum
        expr: max by (site) (driftdesk_ledger_current) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has no quorum, so its desktops are held. Check its nodes and its network, and run 'driftdesk status'."
      - alert: DriftdeskDesktopsStall
        expr: sum by (site, cause) (increase(driftdesk_stall_seconds_count[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Desktops at {{ $labels.site }} stopped for over 500 ms ({{ $labels.cause }}). Run 'driftdesk events --action desktop'."
      - alert: DriftdeskMovesLate
        expr: min by (site) (driftdesk_site_on_time_ratio and driftdesk_site_recent_moves >= 20) < 0.97
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of moves at {{ $labels.site }} are on time. Run 'driftdesk rush report --site {{ $labels.site }} --since 2h'."
      - alert: DriftdeskMovesFail
        expr: sum by (site) (increase(driftdesk_moves_total{outcome=~"failed|refused"}[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Moves from {{ $labels.site }} fail or are refused. Run 'driftdesk events --action move'."
      - alert: DriftdeskFreezeNearLimit
        expr: histogram_quantile(0.9, sum by (site, le) (rate(driftdesk_move_freeze_seconds_bucket[1h]))) > 0.4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One move in ten to {{ $labels.site }} freezes for over 400 ms. Check its uplink's delay and loss."
      - alert: DriftdeskMoveWaits
        expr: max by (site) (driftdesk_site_oldest_move_seconds) > 1800 unless on (site) driftdesk_site_moves_paused == 1
        labels: {severity: warning}
        annotations:
          summary: "A move from {{ $labels.site }} has waited for half an hour. Run 'driftdesk status'."
      - alert: DriftdeskUplinkBacklog
        expr: max by (site, direction) (driftdesk_uplink_queued_bytes / driftdesk_uplink_capacity_bytes_per_second) > 600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over ten minutes of moves wait for the uplink of {{ $labels.site }} ({{ $labels.direction }})."
      - alert: DriftdeskDiskFails
        expr: driftdesk_disk_failing == 1 or increase(driftdesk_disk_sync_failures_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot write to its disk."
      - alert: DriftdeskDiskSlow
        expr: histogram_quantile(0.99, rate(driftdesk_disk_sync_seconds_bucket[10m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.node }} take over 250 ms. Desktops' writes will wait if a second disk slows."
      - alert: DriftdeskDiskFills
        expr: driftdesk_disk_free_bytes / driftdesk_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has under a tenth of its disk free. It will soon evict standbys. Free some space, or add a node."
      - alert: DriftdeskCertificateEnds
        expr: driftdesk_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.node }} ends within 30 days, and no signer has renewed it. Run 'driftdesk status'."
  - name: driftdesk-alarms
    rules:
      # One for each code of 'driftdesk status'. The rest is made from internal/base/alarm/table.go.

      - alert: DriftdeskSiteSilent
        expr: max by (site, code) (driftdesk_alarms{code="site-silent"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A site does not answer. Its desktops may still run, so check its link and power first. 'driftdesk offsite list' shows their copies elsewhere."
          runbook: docs/lost-site.md#a-site-that-is-silent
      - alert: DriftdeskLeaseWaning
        expr: max by (site, code) (driftdesk_alarms{code="lease-waning"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: The site is cut off, and works on until its lease ends. Mend its link, and until then restart only one of its nodes at a time."
          runbook: docs/lost-site.md#a-site-that-is-cut-off
      - alert: DriftdeskUsersKeptOut
        expr: max by (site, code) (driftdesk_alarms{code="users-kept-out"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: The site lets no user in until other sites answer. Mend its link, or bring those sites back."
          runbook: docs/lost-site.md#a-site-that-is-cut-off
      - alert: DriftdeskLeaseWithheld
        expr: max by (site, code) (driftdesk_alarms{code="lease-withheld"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: Desktops are paused, since lost sites may have recovered them. Make sure that no unknown site is on, and then follow the alarm."
          runbook: docs/lost-site.md#the-runbook
      - alert: DriftdeskRecoveryWaits
        expr: max by (site, code) (driftdesk_alarms{code="recovery-waits"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A lost site may still run its desktops. Switch it off and say so, boot copies, or wait for its lease."
          runbook: docs/lost-site.md#three-ways-to-bring-desktops-back
      - alert: DriftdeskNoQuorum
        expr: max by (site, code) (driftdesk_alarms{code="no-quorum"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node is not in touch with most of its site. Check the site's network, and start its other nodes."
          runbook: docs/lost-site.md#a-site-that-has-lost-only-some-nodes
      - alert: DriftdeskLedgerWaits
        expr: max by (site, code) (driftdesk_alarms{code="ledger-waits"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: The ledger has restarted, and waits for a voter. Start that node."
          runbook: docs/lost-site.md#a-site-that-has-lost-only-some-nodes
      - alert: DriftdeskLedgerLost
        expr: max by (site, code) (driftdesk_alarms{code="ledger-lost"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: No node has the site's ledger. Mount the data volumes, and restart the daemons."
          runbook: docs/data-folders.md#a-lost-ledger
      - alert: DriftdeskLedgerStuck
        expr: max by (site, code) (driftdesk_alarms{code="ledger-stuck"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: The ledger records nothing. Check the disks of the site's voters."
          runbook: docs/sick-nodes.md#a-slow-disk
      - alert: DriftdeskDesktopsUnconfirmed
        expr: max by (site, code) (driftdesk_alarms{code="desktops-unconfirmed"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: After a restart, desktops wait for other sites' word. Bring those sites back, or have the helpdesk end the wait."
          runbook: docs/data-folders.md#after-a-whole-site-has-restarted
      - alert: DriftdeskMovesUnconfirmed
        expr: max by (site, code) (driftdesk_alarms{code="moves-unconfirmed"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: Moves and new names wait for other sites. Bring back the sites that the alarm names."
          runbook: docs/data-folders.md#witnesses
      - alert: DriftdeskTokensSuspended
        expr: max by (site, code) (driftdesk_alarms{code="tokens-suspended"}) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: The site may have been restored, and has suspended its tokens. Say whether it was, with 'driftdesk site confirm'."
          runbook: docs/data-folders.md#a-site-that-has-no-other-to-ask
      - alert: DriftdeskRevocationUnheard
        expr: max by (site, code) (driftdesk_alarms{code="revocation-unheard"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A revocation has not reached every site. Repeat it from the network of each site that is cut off."
          runbook: docs/users.md#revocation
      - alert: DriftdeskCredentialBarred
        expr: max by (site, code) (driftdesk_alarms{code="credential-barred"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: An operator's credential is revoked only at this site. Revoke it again once a signer can be reached."
          runbook: docs/security.md#the-roster
      - alert: DriftdeskOrderUnheard
        expr: max by (site, code) (driftdesk_alarms{code="order-unheard"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: Other sites have yet to hear of an order. Mend the link, and they are told."
          runbook: docs/lost-site.md#a-site-that-is-cut-off
      - alert: DriftdeskNoRoomToFailOver
        expr: max by (site, code) (driftdesk_alarms{code="no-room-to-fail-over"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: The site lacks the memory to fail a node over. Add a node, or move desktops away."
          runbook: docs/scale.md#placement
      - alert: DriftdeskSiteForming
        expr: max by (site, code) (driftdesk_alarms{code="site-forming"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A new site has fewer than three nodes. Add the rest with 'driftdesk invite'."
          runbook: docs/operations.md#2-make-the-cluster
      - alert: DriftdeskSiteDrained
        expr: max by (site, code) (driftdesk_alarms{code="site-drained"}) > 0
        for: 1440m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: An operator has drained the site. Undrain it when the work is done."
          runbook: docs/upkeep.md#drains
      - alert: DriftdeskMovesLeftPaused
        expr: max by (site, code) (driftdesk_alarms{code="moves-left-paused"}) > 0
        for: 240m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: An operator has paused moves. Resume them when the work is done."
          runbook: docs/upkeep.md#pausing-moves
      - alert: DriftdeskUpgradeUnfinished
        expr: max by (site, code) (driftdesk_alarms{code="upgrade-unfinished"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A node or a ledger is too old to work with the rest. Upgrade the nodes that the alarm names."
          runbook: docs/upkeep.md#protocol-versions
      - alert: DriftdeskNodeDown
        expr: max by (site, code) (driftdesk_alarms{code="node-down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: The site has given up on a node. Start or mend it, or add another and expel this one."
          runbook: docs/operations.md#7-when-something-fails
      - alert: DriftdeskNodeAiling
        expr: max by (site, code) (driftdesk_alarms{code="node-ailing"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node has a bad disk or port, or too few cores. Mend what the alarm names."
          runbook: docs/sick-nodes.md#what-the-site-does-about-an-ailing-node
      - alert: DriftdeskDiskUnwritable
        expr: max by (site, code) (driftdesk_alarms{code="disk-unwritable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A node cannot write to its disk. Mend or replace the disk."
          runbook: docs/sick-nodes.md#what-the-site-does-about-an-ailing-node
      - alert: DriftdeskDiskFull
        expr: max by (site, code) (driftdesk_alarms{code="disk-full"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A node's disk is nearly full, so writes wait. Grow its file system, or erase or move desktops."
          runbook: docs/sick-nodes.md#a-full-disk
      - alert: DriftdeskSnapshotsThinned
        expr: max by (site, code) (driftdesk_alarms{code="snapshots-thinned"}) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node lacks the disk for its snapshots. Free some space."
          runbook: docs/snapshots.md#when-disk-runs-short
      - alert: DriftdeskSnapshotsUnclaimed
        expr: max by (site, code) (driftdesk_alarms{code="snapshots-unclaimed"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node has snapshots of a desktop that no site has. Save any that you want with 'driftdesk node export', and remove their folders."
          runbook: docs/snapshots.md#snapshots-that-no-desktop-claims
      - alert: DriftdeskSnapshotsMissed
        expr: max by (site, code) (driftdesk_alarms{code="snapshots-missed"}) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: The schedule cannot take a desktop's snapshots. Mend what the alarm names."
          runbook: docs/snapshots.md#how-long-they-are-kept
      - alert: DriftdeskPathCut
        expr: max by (site, code) (driftdesk_alarms{code="path-cut"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node reaches some others only indirectly, or with small packets. Run 'driftdesk doctor' on it."
          runbook: docs/sick-nodes.md#a-path-that-is-cut
      - alert: DriftdeskLookupFails
        expr: max by (site, code) (driftdesk_alarms{code="lookup-fails"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node cannot look up other nodes' host names. Check its name server."
          runbook: docs/sick-nodes.md#a-path-that-is-cut
      - alert: DriftdeskNodeDoubled
        expr: max by (site, code) (driftdesk_alarms{code="node-doubled"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A copy of a node runs beside it. Stop the copy."
          runbook: docs/sick-nodes.md#a-copied-node-or-a-wrong-date
      - alert: DriftdeskDateWrong
        expr: max by (site, code) (driftdesk_alarms{code="date-wrong"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node's date differs from its site's by over five minutes. Set its clock."
          runbook: docs/sick-nodes.md#a-copied-node-or-a-wrong-date
      - alert: DriftdeskSettingIgnored
        expr: max by (site, code) (driftdesk_alarms{code="setting-ignored"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node's file differs from its site's settings. Choose a value with 'driftdesk settings set', or take the key out of the file."
          runbook: docs/settings.md#nodes-files
      - alert: DriftdeskCopiesSetAside
        expr: max by (site, code) (driftdesk_alarms{code="copies-set-aside"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A node keeps a disk that it may neither use nor delete. Save it if you need it, and remove its folder."
          runbook: docs/data-folders.md#copies-that-are-set-aside
      - alert: DriftdeskDesktopHung
        expr: max by (site, code) (driftdesk_alarms{code="desktop-hung"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A desktop does not run, although it may. If that lasts, stop it by force and start it."
          runbook: docs/sick-nodes.md#a-desktop-that-does-not-run
      - alert: DriftdeskDiskRequestsWait
        expr: max by (site, code) (driftdesk_alarms{code="disk-requests-wait"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A desktop's disk does not answer. Mend what the alarm names."
          runbook: docs/sick-nodes.md#requests-that-wait
      - alert: DriftdeskFailoverStuck
        expr: max by (site, code) (driftdesk_alarms{code="failover-stuck"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A desktop has no host. Bring back the nodes that it waits for, or make room."
          runbook: docs/data-folders.md#two-old-disks
      - alert: DriftdeskCutoverStuck
        expr: max by (site, code) (driftdesk_alarms{code="cutover-stuck"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A desktop is paused in the middle of a move. Check the network first, since a fault there heals without loss."
          runbook: docs/data-folders.md#two-old-disks
      - alert: DriftdeskDesktopsLost
        expr: max by (site, code) (driftdesk_alarms{code="desktops-lost"}) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: Desktops were lost with their site, and have standbys here. Recover or discard each."
          runbook: docs/lost-site.md#the-runbook
      - alert: DriftdeskDesktopsHalted
        expr: max by (site, code) (driftdesk_alarms{code="desktops-halted"}) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: Desktops are stopped, since a restore may have put their disks back. Read why in 'driftdesk desktop show', and decide."
          runbook: docs/data-folders.md#a-ledger-that-is-old
      - alert: DriftdeskTwinsFound
        expr: max by (site, code) (driftdesk_alarms{code="twins-found"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A restore has left a desktop at two sites. Choose the copy that goes on."
          runbook: docs/data-folders.md#two-copies-of-one-desktop
      - alert: DriftdeskRollbackStuck
        expr: max by (site, code) (driftdesk_alarms{code="rollback-stuck"}) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A desktop has long been stopped for a rollback. Free some disk, or roll it back to another snapshot."
          runbook: docs/snapshots.md#getting-things-back
      - alert: DriftdeskBlockRotted
        expr: max by (site, code) (driftdesk_alarms{code="block-rotted"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: No node that answers has a good copy of a block. Bring back the desktop's other replicas."
          runbook: docs/data-folders.md#a-block-that-has-no-good-copy
      - alert: DriftdeskWritesDoubted
        expr: max by (site, code) (driftdesk_alarms{code="writes-doubted"}) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A desktop may lack writes that were acknowledged. Have its user check their latest work."
          runbook: docs/data-folders.md#two-old-disks
      - alert: DriftdeskMemoryWrong
        expr: max by (site, code) (driftdesk_alarms{code="memory-wrong"}) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }}: A move brought memory that was not the source's. See that the desktop has rebooted, and have its user check their latest work."
          runbook: docs/moves.md#checking-the-memory
      - alert: DriftdeskMemoryUnverified
        expr: max by (site, code) (driftdesk_alarms{code="memory-unverified"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A move's source has not confirmed the memory. To be certain, stop and start the desktop."
          runbook: docs/moves.md#checking-the-memory
      - alert: DriftdeskNoSpareHost
        expr: max by (site, code) (driftdesk_alarms{code="no-spare-host"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: Only its host can run a desktop. Give the other nodes what the alarm says that they lack."
          runbook: docs/scale.md#placement
      - alert: DriftdeskDesktopsDegraded
        expr: max by (site, code) (driftdesk_alarms{code="desktops-degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: Desktops have fewer than three current replicas. Bring a node back, or add one."
          runbook: docs/sick-nodes.md#what-the-site-does-about-an-ailing-node
      - alert: DriftdeskSaveScarce
        expr: max by (site, code) (driftdesk_alarms{code="save-scarce"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A sleeper's memory is on fewer than two nodes. Bring a node back, or free some disk."
          runbook: docs/sleep.md#faults
      - alert: DriftdeskOffsiteCopiesOld
        expr: max by (site, code) (driftdesk_alarms{code="offsite-copies-old"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: Desktops have no recent copy at another site. See why with 'driftdesk offsite list --missing'."
          runbook: docs/lost-site.md#off-site-copies
      - alert: DriftdeskLayerScarce
        expr: max by (site, code) (driftdesk_alarms{code="layer-scarce"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A layer of a disk is on fewer than two nodes. Look at the nodes' free disk and their logs."
          runbook: docs/images.md#copies
      - alert: DriftdeskImageMissing
        expr: max by (site, code) (driftdesk_alarms{code="image-missing"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: The site has no whole copy of an image. Import the same disk again, or free some space."
          runbook: docs/images.md#rot
      - alert: DriftdeskDeletionsReprieved
        expr: max by (site, code) (driftdesk_alarms{code="deletions-reprieved"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: After a restore, deleted desktops do not expire. Restore or erase each."
          runbook: docs/data-folders.md#a-ledger-that-is-old
      - alert: DriftdeskDeletionUnheard
        expr: max by (site, code) (driftdesk_alarms{code="deletion-unheard"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: No other site has heard of a deletion. Mend the link, and they are told."
          runbook: docs/desktops.md#deleting-restoring-and-erasing
      - alert: DriftdeskErasureOverdue
        expr: max by (site, code) (driftdesk_alarms{code="erasure-overdue"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: Erased desktops still have copies. Bring back the nodes and sites that have them."
          runbook: docs/desktops.md#deleting-restoring-and-erasing
      - alert: DriftdeskTokensEnding
        expr: max by (site, code) (driftdesk_alarms{code="tokens-ending"}) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: A desktop's last token ends within a week. Give its user a new one, from 'driftdesk token issue' or 'driftdesk token bulk-issue'."
          runbook: docs/users.md#tokens
      - alert: DriftdeskCredentialsEnding
        expr: max by (site, code) (driftdesk_alarms{code="credentials-ending"}) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: An operator's last credential ends within a week. Give them a new one, from 'driftdesk operator issue'."
          runbook: docs/security.md#operators
      - alert: DriftdeskCertificateOverdue
        expr: max by (site, code) (driftdesk_alarms{code="certificate-overdue"}) > 0
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}: No signer has renewed a node's certificate. Restore the cluster's key on a node that it can reach."
          runbook: docs/security.md#the-clusters-key
