# Alert rules for a scrape job named pollard. docs/runbook.md has an entry for each, and alerts_test.yaml tests them.
# The series of a process that is down are absent, so a rule for an outage must not depend on their value.
groups:
  - name: pollard
    rules:
      - alert: PollardProcessDown
        expr: up{job="pollard"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#pollardprocessdown
      - alert: PollardOrderingStopped
        expr: absent(pollard_follower_healthy == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node is up and reaches an ordering majority."
          runbook: docs/runbook.md#pollardorderingstopped
      - alert: PollardOrdererRecovering
        expr: pollard_orderer_recovering == 1 or pollard_orderer_missing_records > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
          runbook: docs/runbook.md#pollardordererrecovering
      - alert: PollardFrequentElections
        expr: max(increase(pollard_orderer_elections_total[10m])) > 3 or sum(increase(pollard_shard_elections_total[10m])) > 4 * count(count by (shard) (pollard_shard_leading))
        labels: {severity: warning}
        annotations:
          summary: "Leaders keep changing."
          runbook: docs/runbook.md#pollardfrequentelections
      - alert: PollardShardWithoutLeader
        expr: group by (shard) (last_over_time(pollard_shard_leading[1d])) unless on (shard) pollard_shard_leading == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader."
          runbook: docs/runbook.md#pollardshardwithoutleader
      - alert: PollardShardStalled
        expr: pollard_shard_backlog_age_seconds > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has a block that is not being ordered."
          runbook: docs/runbook.md#pollardshardstalled
      - alert: PollardBlockRefused
        expr: increase(pollard_shard_refused_blocks_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A block sealed by {{ $labels.instance }} failed re-execution."
          runbook: docs/runbook.md#pollardblockrefused
      - alert: PollardSlowFinality
        expr: histogram_quantile(0.99, sum by (le) (rate(pollard_shard_stage_seconds_bucket{stage="total"}[5m]))) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time from a block's first transfer to its ordering is above 5 s."
          runbook: docs/runbook.md#pollardslowfinality
      - alert: PollardTransfersRefused
        expr: sum by (reason) (rate(pollard_shard_refusals_total{reason=~"overloaded|inbox_full|disk_full|unavailable"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shards refuse transfers as {{ $labels.reason }}."
          runbook: docs/runbook.md#pollardtransfersrefused
      - alert: PollardLoadShedding
        expr: sum by (instance) (rate(pollard_api_refused_operations_total{reason="overloaded"}[5m])) > 1 or sum by (instance) (rate(pollard_api_errors_total{code="resource_exhausted"}[5m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses calls before they reach a shard."
          runbook: docs/runbook.md#pollardloadshedding
      - alert: PollardInboxLag
        expr: pollard_shard_inbox_lag > 60000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} is behind on its credits."
          runbook: docs/runbook.md#pollardinboxlag
      - alert: PollardMissingCopies
        expr: pollard_shard_missing_copies > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has a replica that is unreachable or behind."
          runbook: docs/runbook.md#pollardmissingcopies
      - alert: PollardHistoryIncomplete
        expr: >-
          max by (shard) (pollard_shard_state_only_copies) > 1
          or max by (shard) (pollard_shard_state_only_copies) > 0 and max by (shard) (pollard_shard_state_only_copies offset 12h) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has several replicas without its history, or one for 12 hours."
          runbook: docs/runbook.md#pollardhistoryincomplete
      - alert: PollardDiskDamaged
        expr: increase(pollard_orderer_resets_total[1h]) > 0 or increase(pollard_shard_damaged_stores_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has set damaged data aside."
          runbook: docs/runbook.md#pollarddiskdamaged
      - alert: PollardDiskFilling
        expr: pollard_disk_free_bytes / pollard_disk_total_bytes < 0.15 or predict_linear(pollard_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within 6 hours."
          runbook: docs/runbook.md#pollarddiskfilling
      - alert: PollardBackupBehind
        expr: min(pollard_history_upload_lag_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The history location lacks the transfers of the last {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#pollardbackupbehind
      - alert: PollardHistoryFailing
        expr: pollard_history_failing == 1 or pollard_history_verification_delay_seconds > 300 or rate(pollard_shard_failed_cold_reads_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the history location, or no other host has read it back."
          runbook: docs/runbook.md#pollardhistoryfailing
      - alert: PollardClusterFenced
        expr: max(pollard_history_fenced) == 1
        labels: {severity: critical}
        annotations:
          summary: "The chain is sealed, or another history may have its location, so this cluster accepts no operations."
          runbook: docs/runbook.md#pollardclusterfenced
      - alert: PollardSlowDisk
        expr: histogram_quantile(0.99, rate(pollard_follower_fsync_seconds_bucket[5m])) > 0.1 or histogram_quantile(0.99, rate(pollard_orderer_log_write_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An fsync on {{ $labels.instance }} takes more than 100 ms at p99."
          runbook: docs/runbook.md#pollardslowdisk
      - alert: PollardClockStepPending
        expr: max(abs(pollard_orderer_pending_clock_step_seconds)) > 0
        labels: {severity: critical}
        annotations:
          summary: "The clocks of an ordering majority differ from ledger time by {{ $value | humanizeDuration }}. It follows them after 15 minutes."
          runbook: docs/runbook.md#pollardclocksteppending
      - alert: PollardClockWrong
        expr: abs(pollard_orderer_clock_offset_seconds) > 5 or abs(pollard_follower_clock_offset_seconds) > 5
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from ledger time by {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#pollardclockwrong
      - alert: PollardCertificateProblem
        expr: pollard_certificate_expiry_timestamp_seconds - time() < 30 * 86400 or pollard_certificate_files_invalid == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days, or its files are invalid."
          runbook: docs/runbook.md#pollardcertificateproblem
      - alert: PollardAuthorityExpiring
        expr: min(pollard_certificate_authority_expiry_timestamp_seconds) - time() < 90 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster's certificate authority expires within 90 days."
          runbook: docs/runbook.md#pollardauthorityexpiring
      - alert: PollardDuplicateIdentity
        expr: sum(increase(pollard_transport_duplicate_detections_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Two processes have run with the same identity."
          runbook: docs/runbook.md#pollardduplicateidentity
      - alert: PollardLogLinesLost
        expr: increase(pollard_log_lost_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log."
          runbook: docs/runbook.md#pollardloglineslost
      - alert: PollardSinkBehind
        # One series for both causes, so that a sink that keeps restarting does not reset the timer.
        expr: max by (instance) (pollard_sink_lag_seconds > 60 or up{job="pollard-sink"} == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The sink {{ $labels.instance }} has stopped, or is over a minute behind the ledger."
          runbook: docs/runbook.md#pollardsinkbehind
  # A hung disk must be known before the next restart. With a scrape every 2 s, this fires within 10 s.
  - name: pollard-disks
    interval: 1s
    rules:
      - alert: PollardDiskHung
        expr: pollard_disk_hung == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.directory }} on {{ $labels.instance }} hangs, so that process counts as failed."
          runbook: docs/runbook.md#pollarddiskhung
