# Run with: promtool test rules deploy/monitoring/alerts-test.yml
# Each case compares the set of all firing alerts. Job "tenure-b" stays healthy, just short of each threshold.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a lost node, and then a lost majority
    interval: 1m
    input_series:
      - { series: 'up{job="tenure", instance="n1"}', values: "1x9 0x20" }
      - { series: 'up{job="other", instance="n1"}', values: "0x30" }
      - { series: 'tenure_replication_under_replicated_shards{job="tenure", instance="n2"}', values: "0x9 3x20" }
      - { series: 'tenure_replication_leaderless_replicas{job="tenure", instance="n2"}', values: "0x19 6x10" }
      - { series: 'tenure_node_ready{job="tenure", instance="n2"}', values: "1x19 0x10" }
      - { series: 'tenure_replication_under_replicated_shards{job="tenure-b", instance="n2"}', values: "0x10 3x3 0x15" }
    promql_expr_test:
      - { expr: &firing 'count by (alertname, job) (ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="TenureNodeDown", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureShardUnderReplicated", job="tenure"}', value: 1 }
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - { labels: '{alertname="TenureNodeDown", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureNodeNotReady", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureShardLeaderless", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureShardUnderReplicated", job="tenure"}', value: 1 }

  - name: refusals
    interval: 1m
    input_series:
      - { series: 'tenure_request_duration_seconds_count{job="tenure", instance="n1"}', values: "0+10000x20" }
      - { series: 'tenure_reply_refused_total{job="tenure", instance="n1"}', values: "0+200x10 2000x9" }
      - { series: 'tenure_request_duration_seconds_count{job="tenure-b", instance="n1"}', values: "0+10000x20" }
      - { series: 'tenure_reply_refused_total{job="tenure-b", instance="n1"}', values: "0+9x20" }
    alert_rule_test:
      - alertname: TenureRequestsRefused
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: tenure, severity: critical }
            exp_annotations: { summary: "2% of the requests are refused. Run 'tenure hot' and 'tenure status'." }
      - { alertname: TenureRequestsRefused, eval_time: 15m, exp_alerts: [] }

  - name: storage and disks
    interval: 1m
    input_series:
      - { series: 'tenure_store_limit_bytes{job="tenure", instance="n1"}', values: "100x30" }
      - { series: 'tenure_store_used_bytes{job="tenure", instance="n1"}', values: "81x14 100x15" }
      - { series: 'tenure_disk_size_bytes{job="tenure", instance="n1"}', values: "100e9x30" }
      - { series: 'tenure_disk_free_bytes{job="tenure", instance="n1"}', values: "9e9x30" }
      - { series: 'tenure_disk_size_bytes{job="tenure", instance="n2"}', values: "4e9x30" }
      - { series: 'tenure_disk_free_bytes{job="tenure", instance="n2"}', values: "1e9x30" }
      - { series: 'tenure_disk_damaged_files_total{job="tenure", instance="n1"}', values: "0x14 1x15" }
      - { series: 'tenure_store_limit_bytes{job="tenure-b", instance="n1"}', values: "100x30" }
      - { series: 'tenure_store_used_bytes{job="tenure-b", instance="n1"}', values: "80x30" }
      - { series: 'tenure_disk_size_bytes{job="tenure-b", instance="n1"}', values: "100e9x30" }
      - { series: 'tenure_disk_free_bytes{job="tenure-b", instance="n1"}', values: "11e9x30" }
      - { series: 'tenure_disk_damaged_files_total{job="tenure-b", instance="n1"}', values: "2x30" }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TenureDiskLow", job="tenure"}', value: 2 }
          - { labels: '{alertname="TenureStorageLow", job="tenure"}', value: 1 }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TenureDiskDamaged", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureDiskLow", job="tenure"}', value: 2 }
          - { labels: '{alertname="TenureStorageFull", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureStorageLow", job="tenure"}', value: 1 }

  - name: damage that is found at startup, until the next restart
    interval: 1m
    input_series:
      - { series: 'tenure_log_damage_found_total{job="tenure", instance="n1"}', values: "_x5 1x9 stale" }
      - { series: 'tenure_replication_snapshots_unreadable_total{job="tenure", instance="n2"}', values: "1x14 stale" }
      - { series: 'tenure_log_damage_found_total{job="tenure-b", instance="n1"}', values: "0x30" }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="TenureReplicaDamaged", job="tenure"}', value: 2 }]
      - { expr: *firing, eval_time: 20m, exp_samples: [] }

  - name: a backup at hour 10 counts for 26 hours, although its node restarts at hour 12
    interval: 4m
    input_series:
      - { series: 'tenure_backup_last_time_seconds{job="tenure", instance="n1"}', values: "0x149 36000x29 0x400" }
    promql_expr_test:
      - { expr: *firing, eval_time: 35h, exp_samples: [] }
      - expr: *firing
        eval_time: 38h
        exp_samples: [{ labels: '{alertname="TenureBackupOld", job="tenure"}', value: 1 }]

  - name: dead letters and machines
    interval: 1m
    input_series:
      - { series: 'tenure_store_dead_letters{job="tenure", instance="n1"}', values: "1x20" }
      - { series: 'tenure_topic_nearly_full_backlogs{job="tenure", instance="n1"}', values: "2x20" }
      - { series: 'tenure_topic_nearly_full_backlogs{job="tenure-b", instance="n1"}', values: "0x20" }
      - { series: 'tenure_placement_degraded{job="tenure", instance="n1"}', values: "1x20" }
      - { series: 'tenure_clock_skew_ms{job="tenure", instance="n1"}', values: "1500x20" }
      - { series: 'tenure_certificate_remaining_seconds{job="tenure", instance="n1"}', values: "2500000x20" }
      - { series: 'tenure_certificate_remaining_seconds{job="tenure", instance="n2"}', values: "200000x20" }
      - { series: 'tenure_store_dead_letters{job="tenure-b", instance="n1"}', values: "0x20" }
      - { series: 'tenure_placement_degraded{job="tenure-b", instance="n1"}', values: "0x9 1x10" }
      - { series: 'tenure_clock_skew_ms{job="tenure-b", instance="n1"}', values: "0x20" }
      - { series: 'tenure_certificate_remaining_seconds{job="tenure-b", instance="n1"}', values: "2600000x20" }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TenureCertificateExpiring", job="tenure"}', value: 3 }
          - { labels: '{alertname="TenureClockSkew", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureDeadLetters", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureNodeDegraded", job="tenure"}', value: 1 }
          - { labels: '{alertname="TenureSubscriberBacklog", job="tenure"}', value: 1 }
