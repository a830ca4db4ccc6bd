# Example Prometheus alerts. They expect the jobs `kairn-replica`, `kairn-gateway` and `kairn-member`, and one network.
# The thresholds suit the default batch interval of 10 s. docs/monitoring.md describes the metrics.
groups:
  - name: kairn-replicas
    rules:
      - alert: KairnNoServingReplica
        expr: absent(kairn_replica_serving == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No replica serves. Each replica's /readyz gives the reason.
      - alert: KairnNoSpareReplica
        expr: >-
          sum(kairn_replica_serving unless ignoring (role) kairn_replica_role{role="learner"} == 1)
          <= floor(max(kairn_replica_voters) / 2) + 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: One more replica failure stops the network.
      - alert: KairnClockSkew
        expr: abs(kairn_replica_clock_skew_seconds) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A replica's clock differs from the majority's by more than a second.
      - alert: KairnLostMajorityAllowed
        expr: kairn_replica_lost_majority_allowed == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A replica still has the permission to start with a majority of disks lost.
      - alert: KairnReplicaNotServing
        expr: up{job="kairn-replica"} == 0 or kairn_replica_serving == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or does not serve."
      - alert: KairnDigestMismatch
        expr: kairn_replica_digest_mismatches > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} and another replica have different results for one batch."
      - alert: KairnReplicaRepaired
        expr: kairn_replica_repairs > 0 and time() - kairn_replica_start_time_seconds < 600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} restarted itself to rebuild its state. Its log gives the cause."
      - alert: KairnDiskLow
        expr: kairn_replica_free_disk_bytes < 10 * kairn_replica_min_free_disk_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space."
      - alert: KairnHistoryMissing
        expr: kairn_replica_missing_history_chunks > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks the history of {{ $value }} batches."
      - alert: KairnHistoryOnMinority
        expr: max(kairn_replica_min_history_copies) <= max(kairn_replica_voters) / 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some settled batches have only {{ $value }} reachable copies. Erase or remove no replica.
      - alert: KairnHistoryLost
        expr: max(kairn_replica_lost_history_chunks) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No replica has the history of {{ $value }} batches. Copy it from a backup.
      - alert: KairnHistoryCopied
        expr: increase(kairn_replica_copied_history_chunks_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} copied history from a peer. Unless it was away, check its disk and archive."
      - alert: KairnArchiveFailing
        expr: kairn_replica_archive_failing == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use its archive. `kairn status` gives the error."
      - alert: KairnSnapshotDamaged
        expr: kairn_replica_snapshot_damaged == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a damaged snapshot, and too few others serve to rebuild it. Do not restart it."

  - name: kairn-gateways
    rules:
      - alert: KairnGatewayNotServing
        expr: up{job="kairn-gateway"} == 0 or kairn_gateway_serving == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or does not serve."
      - alert: KairnGatewayBusy
        expr: rate(kairn_gateway_cpu_seconds_total[5m]) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 70% of a core. Add gateways."
  - name: kairn-settlement
    rules:
      - alert: KairnOutage
        expr: min by (reason) (kairn_replica_outage_start_time_seconds > 0)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Nothing settles or trades are refused, since {{ $value | humanizeTimestamp }}: {{ $labels.reason }}. `kairn status` explains it."
      - alert: KairnSettlementStalled
        expr: time() - max(kairn_replica_next_close_time_seconds) > 30
        labels: { severity: critical }
        annotations:
          summary: The collecting batch was due to close {{ $value | humanizeDuration }} ago.
      - alert: KairnFinalitySlow
        expr: histogram_quantile(0.9, sum by (le) (rate(kairn_replica_finality_seconds_bucket[5m]))) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than one batch in ten takes over 10 s from its close to finality.
      - alert: KairnAcknowledgementsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kairn_replica_ack_latency_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of acknowledgement latency is {{ $value | humanizeDuration }}.
      - alert: KairnCommandsRefused
        expr: sum by (reason) (rate(kairn_replica_refused_commands_total[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Replicas refuse commands with the reason {{ $labels.reason }}.
      - alert: KairnMembersExcluded
        expr: max(kairn_replica_excluded_members) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Batches keep excluding members, {{ $value }} in the last one. The console names them.
      - alert: KairnBacklogGrowing
        expr: max(kairn_replica_backlog_trades) > max(kairn_replica_backlog_trades offset 5m)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The backlog has grown for 15 minutes, to {{ $value | humanize }} trades.

  - name: kairn-members
    rules:
      - alert: KairnMemberNotReady
        expr: up{job="kairn-member"} == 0 or kairn_member_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is down or catching up, and may miss funding calls."
      - alert: KairnMemberOutage
        expr: kairn_member_outage_start_time_seconds > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The trades of {{ $labels.instance }} do not settle, since {{ $value | humanizeTimestamp }}: {{ $labels.reason }}. `kairn funding` explains it."
      - alert: KairnMemberRefusedEvents
        expr: increase(kairn_member_refused_pages_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A replica sent {{ $labels.instance }} events that failed verification.
      - alert: KairnMemberShort
        expr: kairn_member_short_assets > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a balance or an authorisation in {{ $value }} assets, so its trades roll."
