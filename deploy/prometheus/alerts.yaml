# Alert rules for a scrape job named pollard. docs/runbook.md has an entry for each.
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
        expr: max(pollard_follower_healthy) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node reaches an ordering majority."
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
        expr: sum by (shard) (pollard_shard_leading) == 0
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
      - alert: PollardSlowDisk
        expr: histogram_quantile(0.99, rate(pollard_follower_fsync_seconds_bucket[5m])) > 0.1 or histogram_quantile(0.99, rate(pollard_orderer_log_write_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An fsync on {{ $labels.instance }} takes more than 100 ms at p99."
          runbook: docs/runbook.md#pollardslowdisk
      - alert: PollardCertificateProblem
        expr: pollard_certificate_expiry_timestamp_seconds - time() < 30 * 86400 or pollard_certificate_files_invalid == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days, or its files are invalid."
          runbook: docs/runbook.md#pollardcertificateproblem
