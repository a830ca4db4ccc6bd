# Run with `promtool test rules packaging/alerts-test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a learner is no spare replica
    interval: 1m
    input_series:
      - { series: 'kairn_replica_voters{instance="1"}', values: 3x10 }
      - { series: 'kairn_replica_serving{instance="1"}', values: 1x10 }
      - { series: 'kairn_replica_serving{instance="2"}', values: 1x10 }
      - { series: 'kairn_replica_serving{instance="4"}', values: 1x10 }
      - { series: 'kairn_replica_role{instance="4",role="learner"}', values: 1x4 0x5 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="KairnNoSpareReplica"}', value: 1 }]
      - { expr: *firing, eval_time: 8m, exp_samples: [] }

  - name: a slow clock and a pending permission have alerts
    interval: 1m
    input_series:
      - { series: 'kairn_replica_serving{instance="1"}', values: 1x12 }
      - { series: 'kairn_replica_clock_skew_seconds{instance="1"}', values: -2x12 }
      - { series: 'kairn_replica_lost_majority_allowed{instance="1"}', values: 1x12 }
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="KairnClockSkew"}', value: 1 }
          - { labels: '{alertname="KairnLostMajorityAllowed"}', value: 1 }

  - name: each fault of storage has an alert
    interval: 1m
    input_series:
      - { series: 'kairn_replica_voters{instance="1"}', values: 3x10 }
      - { series: 'kairn_replica_serving{instance="1"}', values: 1x10 }
      - { series: 'kairn_replica_serving{instance="2"}', values: 1x10 }
      - { series: 'kairn_replica_serving{instance="3"}', values: 1x10 }
      - { series: 'kairn_replica_min_history_copies{instance="1"}', values: 2x4 1x5 }
      - { series: 'kairn_replica_lost_history_chunks{instance="1"}', values: 0x4 1x5 }
      - { series: 'kairn_replica_copied_history_chunks_total{instance="1"}', values: 0x4 1x5 }
      - { series: 'kairn_replica_archive_failing{instance="1"}', values: 0x4 1x5 }
      - { series: 'kairn_replica_snapshot_damaged{instance="1"}', values: 0x4 1x5 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="KairnHistoryOnMinority"}', value: 1 }
          - { labels: '{alertname="KairnHistoryLost"}', value: 1 }
          - { labels: '{alertname="KairnHistoryCopied"}', value: 1 }
          - { labels: '{alertname="KairnArchiveFailing"}', value: 1 }
          - { labels: '{alertname="KairnSnapshotDamaged"}', value: 1 }

  - name: an outage has an alert with its reason
    interval: 1m
    input_series:
      - { series: 'kairn_replica_serving{instance="1"}', values: 1x10 }
      - { series: 'kairn_replica_outage_start_time_seconds{instance="1",reason="paused"}', values: 0x4 290x5 }
      - { series: 'kairn_member_outage_start_time_seconds{instance="2",reason="suspended"}', values: _x5 290x5 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - expr: count by (alertname, reason) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="KairnOutage",reason="paused"}', value: 1 }
          - { labels: '{alertname="KairnMemberOutage",reason="suspended"}', value: 1 }
