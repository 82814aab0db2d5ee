# Example Prometheus rules for one cluster that is scraped as the job "subspace".
groups:
  - name: subspace
    rules:
      - record: wait:subspace_wait_seconds:p99
        expr: histogram_quantile(0.99, sum by (wait, le) (rate(subspace_wait_seconds_bucket[2m])))

      # A node is ready only while it reaches every shard, so this also covers a shard whose series
      # have vanished with all its replicas.
      - alert: SubspaceNoNodeReady
        expr: absent(subspace_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node reaches every shard, or none can be scraped."}

      - alert: SubspaceShardWithoutLeader
        expr: sum by (shard) (subspace_replica_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} accepts no writes."}

      - alert: SubspaceViewsIncomplete
        expr: subspace_view_complete == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no current feed for some shard."}

      - alert: SubspaceNodeDown
        expr: up{job="subspace"} == 0 or subspace_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is unreachable or not ready."}

      - alert: SubspaceShardUnderReplicated
        expr: sum by (shard) (subspace_replica_serving) < 3
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} has {{ $value }} serving replicas."}

      - alert: SubspaceReplicationLag
        expr: subspace_replication_lag_entries > 5000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A follower of shard {{ $labels.shard }} lacks {{ $value }} entries."}

      - alert: SubspaceWaitTooLong
        expr: >
          wait:subspace_wait_seconds:p99{wait="update_ack"} > 0.025
          or wait:subspace_wait_seconds:p99{wait=~"update_delivery|replay|command|chat_delivery"} > 0.1
          or wait:subspace_wait_seconds:p99{wait="chat_broadcast"} > 0.5
          or wait:subspace_wait_seconds:p99{wait="correction"} > 1
          or wait:subspace_wait_seconds:p99{wait="landing"} > 0.25
          or wait:subspace_wait_seconds:p99{wait="login"} > 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of {{ $labels.wait }} is {{ $value | humanizeDuration }}."}

      - alert: SubspaceLoopSaturated
        expr: rate(subspace_loop_busy_seconds_total[2m]) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is close to refusing logins; add nodes."}

      - alert: SubspaceViewsDegraded
        expr: max_over_time(subspace_view_degraded_viewers[30s]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Overload has degraded views on {{ $labels.instance }}; add nodes."}

      - alert: SubspaceMemoryBudgetContended
        expr: rate(subspace_memory_budget_waits_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps waiting for its {{ $labels.budget }} budget; raise buffer_memory_mib or add nodes."}

      - alert: SubspaceProposalQueueFull
        expr: subspace_memory_budget_used_bytes{budget="proposals"} / subspace_memory_budget_capacity_bytes > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Commands queue for the log on {{ $labels.instance }}; check its disk."}

      - alert: SubspaceDefinitionCacheThrashing
        expr: >
          rate(subspace_definition_cache_misses_total[5m]) > 2000
          and on (instance) subspace_memory_budget_used_bytes{budget="definitions"} / subspace_memory_budget_capacity_bytes > 0.8
        for: 15m
        labels: {severity: info}
        annotations: {summary: "{{ $labels.instance }} reads {{ $value | humanize }} definitions a second; raise buffer_memory_mib."}

      - alert: SubspaceAccountBudgetSpent
        expr: sum by (budget) (rate(subspace_account_budget_throttles_total[2m])) > 0
        for: 15m
        labels: {severity: info}
        annotations: {summary: "Accounts keep exceeding their {{ $labels.budget }} budget: abuse, or a limit too low for the game."}

      - alert: SubspaceSlowDisk
        expr: rate(subspace_log_sync_seconds_total[2m]) / rate(subspace_log_syncs_total[2m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Log syncs on {{ $labels.instance }} take over 10 ms on average."}

      - alert: SubspaceSlowNode
        expr: subspace_node_slow > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} sheds load, because its {{ $labels.resource }} is much slower than that of its peers."}

      - alert: SubspaceServerErrors
        expr: sum by (code) (rate(subspace_refusals_total{code=~"UNAVAILABLE|OUTCOME_UNKNOWN"}[2m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Requests fail with {{ $labels.code }}."}

      - alert: SubspaceReplicaCorrupt
        expr: increase(subspace_replicas_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A replica on {{ $labels.instance }} failed a checksum; check the disk."}

      - alert: SubspaceBucketUsedByCopy
        expr: subspace_object_store_branched_shards > 0
        labels: {severity: critical}
        annotations: {summary: "A copy of the cluster has used its bucket, so nothing is deleted there; see the log of {{ $labels.instance }}."}

      - alert: SubspaceVersionsDiffer
        expr: count(count by (version) (subspace_node_info)) > 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The nodes run {{ $value }} different versions."}

      - alert: SubspaceDiskFilling
        expr: >
          subspace_disk_free_bytes / subspace_disk_capacity_bytes < 0.15
          or predict_linear(subspace_disk_free_bytes[6h], 2 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is 85% full, or will be full within two days."}

      - alert: SubspaceDiskAlmostFull
        expr: subspace_disk_free_bytes / subspace_disk_capacity_bytes < 0.05
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} will exit when its disk is full."}

      - alert: SubspaceCertificateExpiring
        expr: subspace_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.key }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}

      - alert: SubspaceLogLinesDropped
        expr: increase(subspace_log_dropped_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Nothing reads the standard error of {{ $labels.instance }}."}

      - alert: SubspaceLinkRelayed
        expr: subspace_peer_relayed_links > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches {{ $value }} peers only through other nodes; its log names them."}
