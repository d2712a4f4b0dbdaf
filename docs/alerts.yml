# Prometheus alert rules. Scrape every node's /metrics, with one job for each cluster whose name
# starts with "quillstone". docs/operations/monitoring.md says what to do about each alert.
groups:
  - name: quillstone
    rules:
      - alert: QuillstoneHealthRed
        expr: max by (job) (quillstone_cluster_health{status="red"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Takedowns may fail. Run quillstone status."}
      - alert: QuillstoneHealthNotGreen
        expr: min by (job) (quillstone_cluster_health{status="green"}) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Health has not been green for 15 minutes. Run quillstone status."}
      - alert: QuillstoneShardsWithoutMajority
        expr: max by (job) (quillstone_cluster_shards_without_majority) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards take no writes."}
      - alert: QuillstoneTakedownsNotOffsite
        expr: max by (job) (quillstone_standby_broken_links + quillstone_standby_unconfirmed_takedowns) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A standby lacks takedowns, or takes none. Run quillstone standby status."}
      - alert: QuillstoneTakedownsFailing
        expr: sum by (job) (increase(quillstone_takedowns_failed_total[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "A takedown has failed. See that its client has sent it again."}
      - alert: QuillstoneNodeStalls
        expr: max by (job, instance) (rate(quillstone_loop_late_seconds_sum[5m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node is up, but one of its loops is held up for a fifth of the time."}
      - alert: QuillstoneNodeDown
        expr: max by (job, node) (quillstone_cluster_node_down) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The controllers do not hear {{ $labels.node }}."}
      - alert: QuillstoneBackupOld
        expr: max by (job) (quillstone_cluster_backup_age_seconds) > 2 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An index's last whole backup began over two days ago."}
      - alert: QuillstoneNotScraped
        expr: up{job=~"quillstone.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node gives no metrics, so its other alerts are silent."}
      - alert: QuillstoneDiskLow
        expr: quillstone_disk_free_bytes < 0.15 * quillstone_disk_size_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Under 15% of the disk is free."}
      - alert: QuillstoneDiskNearlyFull
        expr: quillstone_disk_free_bytes < 2 * quillstone_disk_reserve_bytes
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk is near its reserve, where puts stop."}
      - alert: QuillstoneIndexOutgrowsMemory
        expr: rate(quillstone_index_memory_misses_total[5m]) > 1000
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Searches keep reading the disk. Add memory or nodes."}
      - alert: QuillstoneCertificateExpiring
        expr: quillstone_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within 30 days. Run quillstone credentials --renew."}
      - alert: QuillstoneSearchesFailing
        expr: >
          sum by (job) (rate(quillstone_search_queries_total{outcome=~"partial|shed"}[5m]))
          > 0.001 * sum by (job) (rate(quillstone_search_queries_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 0.1% of searches are partial or refused."}
      - alert: QuillstoneReplicaLagging
        expr: quillstone_replica_lag_seconds > 60
        labels: {severity: warning}
        annotations: {summary: "The node has lacked acknowledged writes for over a minute."}
