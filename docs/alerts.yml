# Example Prometheus rules; see monitoring.md. Every gateway reports the cluster gauges, so the
# rules aggregate them.
groups:
  - name: mover
    rules:
      - alert: MoverGatewayDown
        expr: up{job="mover"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot be scraped, or the scrape token has expired"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverDirectoryUnavailable
        expr: max(mover_directory_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches the directory; creates and moves are waiting"
          runbook: docs/runbook.md#a-group-has-no-majority

      - alert: MoverDirectoryLost
        expr: max(mover_directory_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: "The directory runs without its data; only running gateways serve"
          runbook: docs/runbook.md#all-directory-members-are-permanently-lost

      - alert: MoverNamespaceLost
        expr: max by (namespace) (mover_namespace_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: "Namespace {{ $labels.namespace }} runs without its data"
          runbook: docs/runbook.md#a-namespace-is-lost

      - alert: MoverNamespaceUnavailable
        expr: max by (namespace) (mover_namespace_available) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Namespace {{ $labels.namespace }} has no leader"
          runbook: docs/runbook.md#a-group-has-no-majority

      - alert: MoverMemberNotReady
        expr: max by (node) (mover_storage_member_ready or mover_directory_member_ready) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is down or catching up"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverNamespaceUnderReplicated
        expr: max by (namespace) (mover_namespace_replicas) < max by (namespace) (mover_namespace_configured_replicas)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Namespace {{ $labels.namespace }} has fewer ready members than configured"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverDirectoryUnderReplicated
        expr: max(mover_directory_replicas) < max(mover_directory_configured_replicas)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The directory has fewer ready members than configured"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverNoCoordinator
        expr: max(mover_coordinators) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No coordinator is running; moves, drains and sweeps are waiting"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverRepairBacklog
        expr: max by (node) (mover_storage_repair_backlog) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has replicas that await repair"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverLogPinned
        expr: max by (node) (mover_storage_log_pinning_replicas) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "A faulty replica keeps node {{ $labels.node }} from truncating its log"
          runbook: docs/runbook.md#a-node-is-down

      - alert: MoverWritesFailing
        expr: sum by (kind) (rate(mover_write_duration_seconds_count{outcome="failed"}[5m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Writes to a {{ $labels.kind }} are timing out"
          runbook: docs/runbook.md#writes-are-slow-or-failing

      - alert: MoverPushLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(mover_write_duration_seconds_bucket{kind="repository"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 push latency exceeds 1 s"
          runbook: docs/runbook.md#writes-are-slow-or-failing

      - alert: MoverCutoverDelayHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(mover_write_duration_seconds_bucket{outcome="committed_across_cutover"}[15m]))) > 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Cutovers delay writes by more than 2 s at p99"
          runbook: docs/runbook.md#writes-are-slow-or-failing

      - alert: MoverNamespaceNearlyFull
        expr: min by (namespace) (mover_namespace_free_bytes / mover_namespace_capacity_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Namespace {{ $labels.namespace }} has less than 10% free space"
          runbook: docs/runbook.md#free-space-in-a-namespace

      - alert: MoverMoveStalled
        expr: max(mover_moves_oldest_age_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A move has been unfinished for more than 6 hours"
          runbook: docs/runbook.md#a-move-or-drain-is-stalled

      - alert: MoverDrainFailed
        expr: max by (namespace) (mover_drain_state{state="FAILED"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The drain of {{ $labels.namespace }} ended with failed resources"
          runbook: docs/runbook.md#a-move-or-drain-is-stalled

      - alert: MoverMoveDiverged
        expr: max(mover_moves_diverged) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An old copy changed on disk after its move"
          runbook: docs/runbook.md#resolve-a-divergence

      - alert: MoverSweepOverdue
        expr: time() - max(mover_sweep_finished_timestamp_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No sweep has finished for 6 hours"
          runbook: docs/runbook.md#leftover-data

      - alert: MoverUnexplainedData
        expr: max(mover_sweep_unexplained_paths) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A storage node holds directories that no record explains"
          runbook: docs/runbook.md#leftover-data
