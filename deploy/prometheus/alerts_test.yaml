# Run with: promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster fires nothing, also with one token above its rate limit and a rare refusal
    interval: 1m
    input_series:
      - {series: 'up{job="pollard", instance="node-1"}', values: 1x30}
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x30}
      - {series: 'pollard_follower_healthy{instance="node-2"}', values: 0x30}
      - {series: 'pollard_shard_leading{instance="node-1", shard="0"}', values: 1x30}
      - {series: 'pollard_shard_leading{instance="node-2", shard="0"}', values: 0x30}
      - {series: 'pollard_api_refused_operations_total{instance="node-1", reason="rate_limited"}', values: 0+6000x30}
      - {series: 'pollard_api_refused_operations_total{instance="node-1", reason="overloaded"}', values: 0+1x30}
      - {series: 'pollard_api_errors_total{instance="node-1", code="not_found"}', values: 0+6000x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[30m])', eval_time: 30m, exp_samples: []}

  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1 1 stale}
      - {series: 'pollard_shard_leading{instance="node-1", shard="0"}', values: 1 1 stale}
    promql_expr_test:
      - expr: &firing sum by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: &stopped
          - {labels: '{alertname="PollardOrderingStopped", severity="critical"}', value: 1}
          - {labels: '{alertname="PollardShardWithoutLeader", severity="critical"}', value: 1}
      - {expr: *firing, eval_time: 3h, exp_samples: *stopped}

  - name: the clocks step a day ahead, are corrected, and then step an hour back
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x3}
      - {series: 'pollard_orderer_pending_clock_step_seconds{instance="orderer-1"}', values: 0 86400 0 -3600}
      - {series: 'pollard_orderer_clock_offset_seconds{instance="orderer-1"}', values: 1 86400 -1 -3600}
      - {series: 'pollard_follower_clock_offset_seconds{instance="node-1"}', values: 1 86400 -1 -3600}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 1m
        exp_samples: &stepped
          - {labels: '{alertname="PollardClockStepPending", severity="critical"}', value: 1}
          - {labels: '{alertname="PollardClockWrong", severity="warning"}', value: 2}
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 3m, exp_samples: *stepped}

  - name: no node was ever scraped
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="PollardOrderingStopped", severity="critical"}', value: 1}

  - name: the nodes run without an ordering majority or a shard leader
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1 0x5}
      - {series: 'pollard_shard_leading{instance="node-1", shard="0"}', values: 1 0x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: *stopped}

  - name: every replica of one shard is down
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x20}
      - {series: 'pollard_shard_leading{instance="node-1", shard="0"}', values: 1x20}
      - {series: 'pollard_shard_leading{instance="node-4", shard="1"}', values: 1 1 stale}
    alert_rule_test:
      - alertname: PollardShardWithoutLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: {shard: "1", severity: critical}
            exp_annotations: {summary: Shard 1 has no leader., runbook: "docs/runbook.md#pollardshardwithoutleader"}

  - name: one node sheds submissions and another sheds reads
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x20}
      - {series: 'pollard_api_refused_operations_total{instance="node-1", reason="overloaded"}', values: 0+600x20}
      - {series: 'pollard_api_errors_total{instance="node-2", method="GetAccounts", code="resource_exhausted"}', values: 0+600x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PollardLoadShedding", severity="warning"}', value: 2}

  - name: every other rule fires for its fault
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x20}
      - {series: 'up{job="pollard", instance="prover-1"}', values: 0x20}
      - {series: 'pollard_orderer_recovering{instance="orderer-1"}', values: 1x20}
      - {series: 'pollard_orderer_missing_records{instance="orderer-2"}', values: 5x20}
      - {series: 'pollard_orderer_elections_total{instance="orderer-1"}', values: 0+1x20}
      - {series: 'pollard_shard_backlog_age_seconds{instance="node-1", shard="0"}', values: 60x20}
      - {series: 'pollard_shard_refused_blocks_total{instance="node-1"}', values: 0x14 1x5}
      - {series: 'pollard_shard_stage_seconds_bucket{stage="total", le="1"}', values: 0x20}
      - {series: 'pollard_shard_stage_seconds_bucket{stage="total", le="10"}', values: 0+60x20}
      - {series: 'pollard_shard_stage_seconds_bucket{stage="total", le="+Inf"}', values: 0+60x20}
      - {series: 'pollard_shard_refusals_total{instance="node-1", reason="inbox_full"}', values: 0+600x20}
      - {series: 'pollard_shard_inbox_lag{instance="node-1", shard="0"}', values: 70000x20}
      - {series: 'pollard_shard_missing_copies{instance="node-1", shard="0"}', values: 1x20}
      - {series: 'pollard_shard_state_only_copies{instance="node-1", shard="0"}', values: 2x20}
      - {series: 'pollard_shard_state_only_copies{instance="node-1", shard="1"}', values: 1x20}
      - {series: 'pollard_orderer_resets_total{instance="orderer-1"}', values: 0 1x19}
      - {series: 'pollard_shard_damaged_stores_total{instance="node-1"}', values: 0 1x19}
      - {series: 'pollard_disk_free_bytes{instance="node-1"}', values: 10x20}
      - {series: 'pollard_disk_total_bytes{instance="node-1"}', values: 100x20}
      - {series: 'pollard_disk_free_bytes{instance="node-2"}', values: 90-1x20}
      - {series: 'pollard_disk_total_bytes{instance="node-2"}', values: 100x20}
      - {series: 'pollard_orderer_log_write_seconds_bucket{instance="orderer-1", le="1"}', values: 0+60x20}
      - {series: 'pollard_orderer_log_write_seconds_bucket{instance="orderer-1", le="+Inf"}', values: 0+60x20}
      - {series: 'pollard_certificate_expiry_timestamp_seconds{instance="node-1"}', values: 86400x20}
      - {series: 'pollard_certificate_files_invalid{instance="node-2"}', values: 1x20}
      - {series: 'pollard_history_upload_lag_seconds{instance="node-1"}', values: 0+60x20}
      - {series: 'pollard_history_failing{instance="node-1"}', values: 1x20}
      - {series: 'pollard_history_verification_delay_seconds{instance="node-2"}', values: 0+60x20}
      - {series: 'pollard_shard_failed_cold_reads_total{instance="node-3"}', values: 0+5x20}
      - {series: 'pollard_history_fenced{instance="node-1"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PollardProcessDown", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardOrdererRecovering", severity="warning"}', value: 2}
          - {labels: '{alertname="PollardFrequentElections", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardShardStalled", severity="critical"}', value: 1}
          - {labels: '{alertname="PollardBlockRefused", severity="critical"}', value: 1}
          - {labels: '{alertname="PollardSlowFinality", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardTransfersRefused", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardInboxLag", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardMissingCopies", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardHistoryIncomplete", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardDiskDamaged", severity="warning"}', value: 2}
          - {labels: '{alertname="PollardDiskFilling", severity="warning"}', value: 2}
          - {labels: '{alertname="PollardSlowDisk", severity="warning"}', value: 1}
          - {labels: '{alertname="PollardCertificateProblem", severity="warning"}', value: 2}
          - {labels: '{alertname="PollardBackupBehind", severity="critical"}', value: 1}
          - {labels: '{alertname="PollardHistoryFailing", severity="warning"}', value: 3}
          - {labels: '{alertname="PollardClusterFenced", severity="critical"}', value: 1}

  - name: the authority's alert comes 60 days before a certificate's
    interval: 1m
    input_series:
      # 90 days and 20 minutes, and 30 days and 40 minutes.
      - {series: 'pollard_certificate_authority_expiry_timestamp_seconds{instance="node-1"}', values: 7777200x60}
      - {series: 'pollard_certificate_authority_expiry_timestamp_seconds{instance="node-2"}', values: 315360000x60}
      - {series: 'pollard_certificate_expiry_timestamp_seconds{instance="node-2"}', values: 2594400x60}
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 31m
        exp_samples: [&authority {labels: '{alertname="PollardAuthorityExpiring", severity="warning"}', value: 1}]
      - expr: *firing
        eval_time: 51m
        exp_samples: [*authority, {labels: '{alertname="PollardCertificateProblem", severity="warning"}', value: 1}]

  - name: one start of a copy and one lost log line each fire for a while
    interval: 1m
    input_series:
      - {series: 'pollard_transport_duplicate_detections_total{instance="orderer-1"}', values: 0 1x20}
      - {series: 'pollard_log_lost_lines_total{instance="node-1"}', values: 0 1x20}
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PollardDuplicateIdentity", severity="critical"}', value: 1}
          - {labels: '{alertname="PollardLogLinesLost", severity="warning"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}

  - name: a hung disk fires at the first scrape that shows it, and a slow one does not
    interval: 15s
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x3}
      - {series: 'pollard_disk_hung{instance="orderer-1", directory="/var/lib/pollard/orderer-1"}', values: 0 1 0}
      - {series: 'pollard_disk_hung{instance="node-1", directory="/var/lib/pollard/node-1"}', values: 0 0 0}
      - {series: 'pollard_disk_oldest_operation_seconds{instance="node-1"}', values: 4 4 4}
    alert_rule_test:
      - {alertname: PollardDiskHung, eval_time: 0s, exp_alerts: []}
      - alertname: PollardDiskHung
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, instance: orderer-1, directory: /var/lib/pollard/orderer-1}
            exp_annotations:
              summary: "The disk of /var/lib/pollard/orderer-1 on orderer-1 hangs, so that process counts as failed."
              runbook: docs/runbook.md#pollarddiskhung
      - {alertname: PollardDiskHung, eval_time: 30s, exp_alerts: []}

  - name: a sink that lags, is down, or alternates between both fires, and one that catches up does not
    interval: 1m
    input_series:
      - {series: 'pollard_follower_healthy{instance="node-1"}', values: 1x10}
      - {series: 'pollard_sink_lag_seconds{job="pollard-sink", instance="lagging"}', values: 1+60x10}
      - {series: 'up{job="pollard-sink", instance="stopped"}', values: 0x10}
      - {series: 'pollard_sink_lag_seconds{job="pollard-sink", instance="restarting"}', values: 90 90 stale _ 90 90 stale _ 90 90 90}
      - {series: 'up{job="pollard-sink", instance="restarting"}', values: 1 1 0 0 1 1 0 0 1 1 1}
      - {series: 'pollard_sink_lag_seconds{job="pollard-sink", instance="recovered"}', values: 1 1 1 1 1 300 200 100 1 1 1}
      - {series: 'up{job="pollard-sink", instance="recovered"}', values: 1x10}
    promql_expr_test:
      - expr: max by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PollardSinkBehind", instance="lagging"}', value: 1}
          - {labels: '{alertname="PollardSinkBehind", instance="stopped"}', value: 1}
          - {labels: '{alertname="PollardSinkBehind", instance="restarting"}', value: 1}
