# For 'promtool test rules'.
rule_files: [alerts.yml]
tests:
  - name: a site has lost its quorum only once no node is current
    interval: 1m
    input_series:
      - {series: 'driftdesk_ledger_current{site="a",node="a/1"}', values: 0 0 0 0 0 0}
      - {series: 'driftdesk_ledger_current{site="a",node="a/2"}', values: 1 1 1 0 0 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: DriftdeskSiteHasNoQuorum}
      - eval_time: 5m
        alertname: DriftdeskSiteHasNoQuorum
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations:
              summary: "a has no quorum, so its desktops are held. Check its nodes and its network, and run 'driftdesk status'."
  - name: off-site copies that miss their goal matter once that lasts
    interval: 1m
    input_series:
      - {series: 'driftdesk_alarms{code="offsite-copies-old",site="a",node="a/1"}', values: 3x15}
      - {series: 'driftdesk_alarms{code="offsite-copies-old",site="a",node="a/2"}', values: 3x15}
    alert_rule_test:
      - {eval_time: 5m, alertname: DriftdeskOffsiteCopiesOld}
      - eval_time: 11m
        alertname: DriftdeskOffsiteCopiesOld
        exp_alerts:
          - exp_labels: {site: a, code: offsite-copies-old, severity: warning}
            exp_annotations:
              summary: "a: Desktops have no recent copy at another site. See why with 'driftdesk offsite list --missing'."
              runbook: docs/lost-site.md#off-site-copies
  - name: one snapshot that is thinned matters
    interval: 1m
    input_series:
      - {series: 'driftdesk_alarms{code="snapshots-thinned",site="a",node="a/1"}', values: 0 1}
    alert_rule_test:
      - {eval_time: 0m, alertname: DriftdeskSnapshotsThinned}
      - eval_time: 1m
        alertname: DriftdeskSnapshotsThinned
        exp_alerts:
          - exp_labels: {site: a, code: snapshots-thinned, severity: warning}
            exp_annotations:
              summary: "a: A node lacks the disk for its snapshots. Free some space."
              runbook: docs/snapshots.md#when-disk-runs-short
  - name: a move may wait while moves are paused
    interval: 1m
    input_series:
      - {series: 'driftdesk_site_oldest_move_seconds{site="a",node="a/1"}', values: 2000 2060}
      - {series: 'driftdesk_site_moves_paused{site="a",node="a/1"}', values: 1 0}
    alert_rule_test:
      - {eval_time: 0m, alertname: DriftdeskMoveWaits}
      - eval_time: 1m
        alertname: DriftdeskMoveWaits
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations:
              summary: "A move from a has waited for half an hour. Run 'driftdesk status'."
  - name: a low share on time matters once it is of enough moves
    interval: 1m
    input_series:
      - {series: 'driftdesk_site_on_time_ratio{site="a",node="a/1"}', values: 0.9x30}
      - {series: 'driftdesk_site_recent_moves{site="a",node="a/1"}', values: 10x14 50x15}
    alert_rule_test:
      - {eval_time: 14m, alertname: DriftdeskMovesLate}
      - eval_time: 28m
        alertname: DriftdeskMovesLate
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations:
              summary: "Only 90% of moves at a are on time. Run 'driftdesk rush report --site a --since 2h'."
