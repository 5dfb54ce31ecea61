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
