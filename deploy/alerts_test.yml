rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'cpstore_cluster_map_epoch{instance="metadata-1"}', values: 7x90}
      - {series: 'cpstore_cluster_leaderless_shards{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_under_replicated_shards{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_unreadable_stripes{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_degraded_stripes{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_down_nodes{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_slow_nodes{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_uncounted_shards{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_unconfirmed_recovery_shards{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_missing_failure_domains{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_offline_disks{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_free_bytes{instance="metadata-1"}', values: 20x90}
      - {series: 'cpstore_cluster_capacity_bytes{instance="metadata-1"}', values: 100x90}
      - {series: 'cpstore_cluster_max_disk_used_ratio{instance="metadata-1"}', values: 0.9x90}
      - {series: 'cpstore_cluster_flash_free_bytes{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_flash_capacity_bytes{instance="metadata-1"}', values: 0x90}
      - {series: 'cpstore_cluster_max_metadata_disk_used_ratio{instance="metadata-1"}', values: 0.7x90}
      - {series: 'cpstore_cluster_oldest_unconfirmed_fragment_age_seconds{instance="metadata-1"}', values: 330x90}
      - {series: 'cpstore_cluster_queued_deletes{instance="metadata-1"}', values: 5000x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []
  - name: stripes stay concentrated after a zone's maintenance
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x90}
      - {series: cpstore_cluster_zone_rule_in_force, values: 1x90}
      - {series: cpstore_cluster_survives_zone_loss, values: 0x90}
      - {series: cpstore_cluster_planned_down_nodes, values: 5x39 0x50}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 69m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="CpstoreZoneLossNotSurvived"}', value: 1}
  - name: a clock drifts past 10 seconds
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x20}
      - {series: cpstore_cluster_max_clock_skew_seconds, values: 0+1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="CpstoreClockSkew"}', value: 1}
  - name: a backup is missing, then follows, then stops
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: cpstore_cluster_backup_age_seconds, values: Inf Inf Inf Inf Inf Inf 8x9 68+60x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CpstoreBackupStale"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="CpstoreBackupStale"}', value: 1}
  - name: a shard is read-only
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x5}
      - {series: cpstore_cluster_read_only_shards, values: 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="CpstoreShardsReadOnly"}', value: 1}
  - name: a divergence raises its alert at once
    interval: 1m
    input_series:
      - {series: 'cpstore_cluster_map_epoch{instance="metadata-1"}', values: 7x10}
      - {series: 'cpstore_cluster_diverged_replicas{instance="metadata-1"}', values: 0x4 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CpstoreReplicasDiverged"}', value: 1}
  - name: the control leader disappears
    interval: 1m
    input_series:
      - {series: 'cpstore_cluster_map_epoch{instance="metadata-1"}', values: 7x10 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="CpstoreNoControlLeader"}', value: 1}
  - name: a lasting failure raises each alert after its delay
    interval: 1m
    input_series:
      - {series: 'cpstore_cluster_map_epoch{instance="metadata-1"}', values: 7x90}
      - {series: 'cpstore_cluster_leaderless_shards{instance="metadata-1"}', values: 2x90}
      - {series: 'cpstore_cluster_under_replicated_shards{instance="metadata-1"}', values: 9x90}
      - {series: 'cpstore_cluster_unreadable_stripes{instance="metadata-1"}', values: 1x90}
      - {series: 'cpstore_cluster_degraded_stripes{instance="metadata-1"}', values: 500x90}
      - {series: 'cpstore_cluster_down_nodes{instance="metadata-1"}', values: 3x90}
      - {series: 'cpstore_cluster_slow_nodes{instance="metadata-1"}', values: 3x90}
      - {series: 'cpstore_cluster_uncounted_shards{instance="metadata-1"}', values: 1x90}
      - {series: 'cpstore_cluster_unconfirmed_recovery_shards{instance="metadata-1"}', values: 1x90}
      - {series: 'cpstore_cluster_missing_failure_domains{instance="metadata-1"}', values: 1x90}
      - {series: 'cpstore_cluster_offline_disks{instance="metadata-1"}', values: 1x90}
      - {series: 'cpstore_cluster_free_bytes{instance="metadata-1"}', values: 10x90}
      - {series: 'cpstore_cluster_capacity_bytes{instance="metadata-1"}', values: 100x90}
      - {series: 'cpstore_cluster_max_disk_used_ratio{instance="metadata-1"}', values: 0.97x90}
      - {series: 'cpstore_cluster_flash_free_bytes{instance="metadata-1"}', values: 4x90}
      - {series: 'cpstore_cluster_flash_capacity_bytes{instance="metadata-1"}', values: 50x90}
      - {series: 'cpstore_cluster_max_metadata_disk_used_ratio{instance="metadata-1"}', values: 1x90}
      - {series: 'cpstore_cluster_queued_deletes{instance="metadata-1"}', values: 200000+1000x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CpstoreShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="CpstoreStripesUnreadable"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="CpstoreShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="CpstoreStripesUnreadable"}', value: 1}
          - {labels: '{alertname="CpstoreNodesDown"}', value: 1}
          - {labels: '{alertname="CpstoreDisksOffline"}', value: 1}
          - {labels: '{alertname="CpstorePutsRefused"}', value: 1}
          - {labels: '{alertname="CpstoreMetadataDiskFull"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="CpstoreShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="CpstoreStripesUnreadable"}', value: 1}
          - {labels: '{alertname="CpstoreNodesDown"}', value: 1}
          - {labels: '{alertname="CpstoreDisksOffline"}', value: 1}
          - {labels: '{alertname="CpstorePutsRefused"}', value: 1}
          - {labels: '{alertname="CpstoreMetadataDiskFull"}', value: 1}
          - {labels: '{alertname="CpstoreShardsUnderReplicated"}', value: 1}
          - {labels: '{alertname="CpstoreMetadataServerSlow"}', value: 1}
          - {labels: '{alertname="CpstoreCapacityLow"}', value: 1}
          - {labels: '{alertname="CpstoreDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="CpstoreFlashNearlyFull"}', value: 1}
          - {labels: '{alertname="CpstoreMetadataDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="CpstoreRepairStalled"}', value: 1}
          - {labels: '{alertname="CpstoreRecoveryUnconfirmed"}', value: 1}
          - {labels: '{alertname="CpstoreStripesUncounted"}', value: 1}
          - {labels: '{alertname="CpstoreDeletesStalled"}', value: 1}
  - name: a restart, and backlogs that shrink, raise nothing
    interval: 1m
    input_series:
      - {series: 'cpstore_cluster_map_epoch{instance="metadata-1"}', values: 7x90}
      - {series: 'cpstore_cluster_down_nodes{instance="metadata-1"}', values: 0x60 1 1 1 0x30}
      - {series: 'cpstore_cluster_slow_nodes{instance="metadata-1"}', values: 0x60 1 1 1 0x30}
      - {series: 'cpstore_cluster_under_replicated_shards{instance="metadata-1"}', values: 0x60 33 33 33 0x30}
      - {series: 'cpstore_cluster_degraded_stripes{instance="metadata-1"}', values: 9000-100x90}
      - {series: 'cpstore_cluster_queued_deletes{instance="metadata-1"}', values: 900000-1000x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 63m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 89m
        exp_samples: []
  - name: an aborted write ages past 15 minutes across a change of leader
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: 'cpstore_cluster_oldest_unconfirmed_fragment_age_seconds{instance="metadata-1"}', values: 0+60x16 stale}
      - {series: 'cpstore_cluster_oldest_unconfirmed_fragment_age_seconds{instance="metadata-2"}', values: _x17 1020 1080 10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
    alert_rule_test:
      - alertname: CpstoreAbortedWriteNotReclaimed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The oldest unreclaimed aborted write is 17m 0s old."
              description: "Space is due back within 15 minutes at the default stage_timeout. Check that every shard has a leader that the storage servers can reach."
  - name: a maintenance raises nothing
    interval: 1m
    input_series:
      - {series: 'cpstore_cluster_map_epoch{instance="metadata-1"}', values: 7x90}
      - {series: 'cpstore_cluster_down_nodes{instance="metadata-1"}', values: 2x90}
      - {series: 'cpstore_cluster_planned_down_nodes{instance="metadata-1"}', values: 2x90}
      - {series: 'cpstore_cluster_under_replicated_shards{instance="metadata-1"}', values: 33x90}
      - {series: 'cpstore_cluster_degraded_stripes{instance="metadata-1"}', values: 9000x90}
      - {series: 'cpstore_cluster_queued_deletes{instance="metadata-1"}', values: 140000x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 89m
        exp_samples: []
  - name: the alerts of a disk name only the faulty one
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: 'cpstore_storage_disk_offline{instance="storage-1", disk="/mnt/a"}', values: 1x30}
      - {series: 'cpstore_storage_disk_offline{instance="storage-1", disk="/mnt/b"}', values: 0x30}
      - {series: 'cpstore_storage_capacity_bytes{instance="storage-1", disk="/mnt/a"}', values: 100x30}
      - {series: 'cpstore_storage_capacity_bytes{instance="storage-1", disk="/mnt/b"}', values: 100x30}
      - {series: 'cpstore_storage_free_bytes{instance="storage-1", disk="/mnt/a"}', values: 4x30}
      - {series: 'cpstore_storage_free_bytes{instance="storage-1", disk="/mnt/b"}', values: 6x30}
      - {series: 'cpstore_storage_corrupt_fragments_total{instance="storage-1", disk="/mnt/a"}', values: 0x10 1x20}
      - {series: 'cpstore_storage_corrupt_fragments_total{instance="storage-1", disk="/mnt/b"}', values: 3x30}
      - {series: 'cpstore_storage_sync_seconds_sum{instance="storage-1", disk="/mnt/a"}', values: 0+30x30}
      - {series: 'cpstore_storage_sync_seconds_sum{instance="storage-1", disk="/mnt/b"}', values: 0+20x30}
      - {series: 'cpstore_storage_sync_seconds_count{instance="storage-1", disk="/mnt/a"}', values: 0+100x30}
      - {series: 'cpstore_storage_sync_seconds_count{instance="storage-1", disk="/mnt/b"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname, disk) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="CpstoreStorageDiskOffline", disk="/mnt/a"}', value: 1}
          - {labels: '{alertname="CpstoreStorageDiskNearlyFull", disk="/mnt/a"}', value: 1}
          - {labels: '{alertname="CpstoreStorageDiskCorrupt", disk="/mnt/a"}', value: 1}
          - {labels: '{alertname="CpstoreStorageDiskSlow", disk="/mnt/a"}', value: 1}
  - name: idle clients raise nothing, and slow and failing ones do
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: cpstore_cluster_client_operations_per_second, values: 0x14 100x15}
      - {series: cpstore_cluster_client_failures_per_second, values: 0x14 2x15}
      - {series: cpstore_cluster_client_put_p99_seconds, values: NaN+0x30}
      - {series: cpstore_cluster_client_get_p99_seconds, values: NaN+0x14 0.4x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CpstoreClientsFailing"}', value: 1}
          - {labels: '{alertname="CpstoreClientsSlow"}', value: 1}
  - name: one dropped audit record raises an alert
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: 'cpstore_audit_log_dropped_records_total{stream="admin"}', values: 0x30}
      - {series: 'cpstore_audit_log_dropped_records_total{stream="deletes"}', values: 0x14 1x15}
    promql_expr_test:
      - expr: count by (alertname, stream) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CpstoreAuditLogDroppingRecords", stream="deletes"}', value: 1}
  - name: reads that are refused for more than a moment raise an alert
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: 'cpstore_audit_log_refused_reads_total{instance="burst"}', values: 0x25 9x4}
      - {series: 'cpstore_audit_log_refused_reads_total{instance="failed"}', values: 0+5x30}
      - {series: 'cpstore_audit_log_refusing_reads{instance="burst"}', values: 0x30}
      - {series: 'cpstore_audit_log_refusing_reads{instance="degraded"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CpstoreAuditLogRefusingReads", instance="degraded"}', value: 1}
          - {labels: '{alertname="CpstoreAuditLogRefusingReads", instance="failed"}', value: 1}
  - name: a mirror that is behind, has conflicts or has ended raises an alert
    interval: 1m
    input_series:
      - {series: cpstore_cluster_map_epoch, values: 7x30}
      - {series: 'cpstore_mirror_lag_seconds{bucket="current"}', values: 600x30}
      - {series: 'cpstore_mirror_lag_seconds{bucket="behind"}', values: 3000+60x30}
      - {series: 'cpstore_mirror_lag_seconds{bucket="ended"}', values: 0x5}
      - {series: 'cpstore_mirror_conflicts{bucket="current"}', values: 1x30}
      - {series: 'cpstore_mirror_conflicts{bucket="behind"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, bucket) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="CpstoreMirrorLagging", bucket="behind"}', value: 1}
          - {labels: '{alertname="CpstoreMirrorConflicts", bucket="current"}', value: 1}
          - {labels: '{alertname="CpstoreMirrorDown", bucket="ended"}', value: 1}
