# Prometheus alert rules. Each scrape job whose name starts with "tenure" is one cluster.
groups:
  - name: tenure-availability
    rules:
      - alert: TenureNodeDown
        expr: up{job=~"tenure.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it, or replace it."
      - alert: TenureNodeNotReady
        expr: tenure_node_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. 'tenure status' says why."
      - alert: TenureShardLeaderless
        expr: sum by (job) (tenure_replication_leaderless_replicas) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Replicas without a leader: {{ $value }}. Restore their nodes or links; 'tenure status' names them."
      - alert: TenureShardUnderReplicated
        expr: sum by (job) (tenure_replication_under_replicated_shards) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Shards that lack a voter: {{ $value }}. Restart no further node until 'tenure status --check' passes."
      - alert: TenureRequestsRefused
        expr: |
          sum by (job) (rate(tenure_reply_refused_total[2m]))
            / sum by (job) (rate(tenure_request_duration_seconds_count[2m])) > 0.001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests are refused. Run 'tenure hot' and 'tenure status'."
      - alert: TenureNodeDegraded
        expr: tenure_placement_degraded > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is short of CPU or loses packets. 'tenure status' says which."

  - name: tenure-data
    rules:
      - alert: TenureStorageLow
        expr: tenure_store_used_bytes / tenure_store_limit_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its storage. Add memory or nodes."
      - alert: TenureStorageFull
        expr: tenure_store_used_bytes >= tenure_store_limit_bytes
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses events that add data. Delete data, or add memory or nodes."
      - alert: TenureDiskLow
        expr: tenure_disk_free_bytes < 0.1 * tenure_disk_size_bytes or tenure_disk_free_bytes < 2 ^ 30
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk. Free some, but delete nothing in its data directory."
      - alert: TenureDiskDamaged
        expr: increase(tenure_disk_damaged_files_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a damaged file. It repairs it from other replicas; check the disk."
      - alert: TenureReplicaDamaged
        # A node counts these at startup, before its first scrape, so increase() would see no rise.
        expr: tenure_log_damage_found_total > 0 or tenure_replication_snapshots_unreadable_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a damaged log or snapshot. Check the disk; once the node is ready, a restart clears this alert."
      - alert: TenureBackupOld
        # A restart resets the gauge, so the rule takes the latest time from its history.
        expr: time() - max by (job) (max_over_time(tenure_backup_last_time_seconds[26h])) > 26 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "No backup has finished for 26 hours. Run 'tenure backup', and check its schedule."

  - name: tenure-application
    rules:
      - alert: TenureDeadLetters
        expr: max by (job) (tenure_store_dead_letters) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Follow-up events were rejected. Retry or discard them with 'tenure dead-letters'."

      - alert: TenureSubscriberBacklog
        expr: sum by (job) (tenure_topic_nearly_full_backlogs) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A subscriber's backlog is near its limit. 'tenure subscriptions list' names it; run it, or delete it."

  - name: tenure-machines
    rules:
      - alert: TenureClockSkew
        expr: tenure_clock_skew_ms > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} ms from its peers'. Check its time service."
      - alert: TenureCertificateExpiring
        expr: tenure_certificate_remaining_seconds / 86400 < 30
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | printf \"%.0f\" }} days. Renew it, as docs/security.md says."
      - alert: TenureCertificateExpiring
        expr: tenure_certificate_remaining_seconds / 86400 < 3
        labels: { severity: critical }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | printf \"%.0f\" }} days. Renew it, as docs/security.md says."
