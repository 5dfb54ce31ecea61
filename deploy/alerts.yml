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
      - alert: DriftdeskNodeDown
        expr: sum by (site) (driftdesk_site_nodes{health=~"down|sick|gone"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has given up on {{ $value }} of its nodes. Run 'driftdesk status'."
      - alert: DriftdeskNodeAiling
        expr: sum by (site, cause) (driftdesk_site_ailing_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.site }} run badly ({{ $labels.cause }}). Run 'driftdesk status'."
      - alert: DriftdeskPathCut
        expr: sum by (site) (driftdesk_site_detoured_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.site }} reach some node only through another. Run 'driftdesk status'."
      - alert: DriftdeskFailoverStuck
        expr: sum by (site) (driftdesk_site_recovering_desktops) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} desktops at {{ $labels.site }} have no host. 'driftdesk status' says what they wait for."
      - alert: DriftdeskDesktopsDegraded
        expr: sum by (site) (driftdesk_site_degraded_desktops) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} desktops at {{ $labels.site }} have fewer than three replicas. Bring a node back, or add one."
      - alert: DriftdeskOffsiteCopiesOld
        expr: sum by (site) (driftdesk_site_offsite_missing_desktops) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} desktops at {{ $labels.site }} have no recent copy at another site. Run 'driftdesk offsite list --missing'."
      - alert: DriftdeskSnapshotsThinned
        expr: driftdesk_snapshots_thinned > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has dropped {{ $value }} copies of snapshots for lack of disk space. Free some."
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
      - alert: DriftdeskMovesLeftPaused
        expr: max by (site) (driftdesk_site_moves_paused) == 1
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Moves at {{ $labels.site }} have been paused for four hours. Run 'driftdesk moves resume'."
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
