# For `promtool test rules`. Each case lists all the alerts that fire at a moment.
rule_files: [../../../../../docs/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restart of three minutes wakes nobody
    interval: 1m
    input_series:
      - {series: 'quillstone_cluster_health{job="quillstone",status="green"}', values: 1x10 0 0 0 1x20}
      - {series: 'quillstone_cluster_health{job="quillstone",status="red"}', values: 0x30}
      - {series: 'quillstone_cluster_shards_without_majority{job="quillstone"}', values: 0x30}
      - {series: 'quillstone_cluster_node_down{job="quillstone",node="n2"}', values: _x11 1 1 1 stale}
      - {series: 'up{job="quillstone"}', values: 1x10 0 0 0 1x20}
      - {series: 'up{job="other"}', values: 0x30}
      - {series: 'quillstone_disk_free_bytes{job="quillstone"}', values: 16x30}
      - {series: 'quillstone_disk_size_bytes{job="quillstone"}', values: 100x30}
      - {series: 'quillstone_disk_reserve_bytes{job="quillstone"}', values: 5x30}
      - {series: 'quillstone_index_memory_misses_total{job="quillstone"}', values: 0+6000x30}
      - {series: 'quillstone_certificate_expiry_timestamp_seconds{job="quillstone"}', values: 2600000x30}
      - {series: 'quillstone_search_queries_total{job="quillstone",outcome="complete"}', values: 0+10000x30}
      - {series: 'quillstone_search_queries_total{job="quillstone",outcome="partial"}', values: 0+5x30}
      - {series: 'quillstone_replica_lag_seconds{job="quillstone"}', values: 3x30}
      - {series: 'quillstone_takedowns_failed_total{job="quillstone"}', values: 2x10 _x3 0x20}
      - {series: 'quillstone_loop_late_seconds_sum{job="quillstone",loop="replica"}', values: 0+1x10 _x3 30+1x20}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: each trouble fires its alert, and the grave ones first
    interval: 1m
    input_series:
      - {series: 'quillstone_cluster_health{job="quillstone",status="green"}', values: 0x30}
      - {series: 'quillstone_cluster_health{job="quillstone",instance="a",status="red"}', values: 1x30}
      - {series: 'quillstone_cluster_health{job="quillstone",instance="b",status="red"}', values: 1x30}
      - {series: 'quillstone_cluster_shards_without_majority{job="quillstone"}', values: 7x30}
      - {series: 'quillstone_cluster_node_down{job="quillstone",instance="a",node="n2"}', values: 1x30}
      - {series: 'quillstone_cluster_node_down{job="quillstone",instance="b",node="n2"}', values: 1x30}
      - {series: 'quillstone_standby_broken_links{job="quillstone"}', values: 0x30}
      - {series: 'quillstone_standby_unconfirmed_takedowns{job="quillstone"}', values: 3x30}
      - {series: 'quillstone_cluster_backup_age_seconds{job="quillstone"}', values: 200000x30}
      - {series: 'up{job="quillstone"}', values: 0x30}
      - {series: 'quillstone_disk_free_bytes{job="quillstone"}', values: 9x30}
      - {series: 'quillstone_disk_size_bytes{job="quillstone"}', values: 100x30}
      - {series: 'quillstone_disk_reserve_bytes{job="quillstone"}', values: 5x30}
      - {series: 'quillstone_index_memory_misses_total{job="quillstone"}', values: 0+120000x30}
      - {series: 'quillstone_certificate_expiry_timestamp_seconds{job="quillstone"}', values: 2592600x30}
      - {series: 'quillstone_search_queries_total{job="quillstone",outcome="complete"}', values: 0+10000x30}
      - {series: 'quillstone_search_queries_total{job="quillstone",outcome="shed"}', values: 0+20x30}
      - {series: 'quillstone_replica_lag_seconds{job="quillstone"}', values: 0x5 0+60x25}
      - {series: 'quillstone_takedowns_failed_total{job="quillstone"}', values: 0 1x30}
      - {series: 'quillstone_loop_late_seconds_sum{job="quillstone",loop="replica"}', values: 0+20x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QuillstoneHealthRed"}', value: 1}
          - {labels: '{alertname="QuillstoneShardsWithoutMajority"}', value: 1}
          - {labels: '{alertname="QuillstoneTakedownsNotOffsite"}', value: 1}
          - {labels: '{alertname="QuillstoneTakedownsFailing"}', value: 1}
          - {labels: '{alertname="QuillstoneDiskNearlyFull"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="warning"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuillstoneHealthNotGreen"}', value: 1}
          - {labels: '{alertname="QuillstoneNodeDown"}', value: 1}
          - {labels: '{alertname="QuillstoneNodeStalls"}', value: 1}
          - {labels: '{alertname="QuillstoneBackupOld"}', value: 1}
          - {labels: '{alertname="QuillstoneNotScraped"}', value: 1}
          - {labels: '{alertname="QuillstoneDiskLow"}', value: 1}
          - {labels: '{alertname="QuillstoneIndexOutgrowsMemory"}', value: 1}
          - {labels: '{alertname="QuillstoneCertificateExpiring"}', value: 1}
          - {labels: '{alertname="QuillstoneSearchesFailing"}', value: 1}
          - {labels: '{alertname="QuillstoneReplicaLagging"}', value: 1}
    alert_rule_test:
      - eval_time: 6m
        alertname: QuillstoneNodeDown
        exp_alerts:
          - exp_labels: {job: quillstone, node: n2, severity: warning}
            exp_annotations: {summary: The controllers do not hear n2.}
