# Example Prometheus alert rules. They assume one cluster, scraped as the job "varve". See docs/monitoring.md.
groups:
  - name: varve
    rules:
      - alert: VarveNodeDown
        expr: up{job="varve"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: VarveShardWithoutLeader
        expr: sum by (job) (varve_led_shards) < max by (job) (varve_cluster_shards)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A shard has no leader among the scraped nodes, so its databases may be unable to commit."
      - alert: VarveLogWriteStalled
        expr: max by (job, instance) (varve_shard_write_stall_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store does not confirm the log writes of {{ $labels.instance }}."
      - alert: VarveCheckpointStalled
        expr: varve_shard_checkpoint_stall_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} cannot finish a checkpoint, so the log grows."
      - alert: VarveStoreImpaired
        expr: varve_store_impaired == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the store. Check its network and credentials."
      - alert: VarveLogRedundancyReduced
        expr: max by (job) (varve_log_redundancy_reduced) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has not recovered from the failure of a log store, and would not survive another."
      - alert: VarveHistoryLost
        expr: max by (job) (varve_lost_history_shards) > 0
        labels: {severity: critical}
        annotations:
          summary: "A shard lacks a log position that a client has seen. The store may have lost commits. The status page names the shard."
      - alert: VarveCorruptData
        expr: increase(varve_request_failures_total{code="corrupt_data"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A stored object is damaged or missing. Run varve fsck."
      - alert: VarveLedgerExpired
        expr: increase(varve_request_failures_total{code="ledger_expired"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A request id was older than the ledger horizon. Check worker clocks and --ledger-retention."
      - alert: VarveUncertainOutcomes
        expr: sum by (job) (rate(varve_mutations_total{outcome="uncertain"}[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Attempts keep ending as uncertain. The node logs have request ids and codes."
      - alert: VarveCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(varve_commit_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of commit latency is above 1 s."
      - alert: VarveOverloaded
        expr: rate(varve_request_failures_total{code="overloaded"}[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests to {{ $labels.instance }} are refused for overload."
      - alert: VarveFrequentFailovers
        expr: sum by (job) (increase(varve_failover_attempts_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Leaders keep being replaced. Look for pauses, packet loss or a low --failure-timeout."
      - alert: VarveStoreErrors
        expr: sum by (job) (rate(varve_store_errors_total[5m])) / sum by (job) (rate(varve_store_request_duration_seconds_count[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of store requests fail."
      - alert: VarveReclamationDelayed
        expr: max by (job) (varve_reclamation_delay_seconds) > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Sweeps are over an hour late. Check that the nodes may list and delete objects."
      - alert: VarveGarbageCollectionHigh
        expr: sum by (job, instance) (rate(jvm_gc_collection_seconds_sum{job="varve"}[5m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends more than 20% of its time in garbage collection."
