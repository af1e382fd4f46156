# Prometheus alert rules for one cpstore cluster. Scrape /metrics on every metadata and storage server.
# Only the control group's current leader exports the cpstore_cluster_* gauges.
# Test with: promtool test rules deploy/alerts_test.yml
groups:
  - name: cpstore
    rules:
      - alert: CpstoreNoControlLeader
        expr: absent(cpstore_cluster_map_epoch)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The control group has no leader, or no metadata server is scraped."
          description: "Reads and writes continue, but failures are not detected and the other cluster alerts are silent. Restore a majority of the metadata servers."
      - alert: CpstoreShardWithoutLeader
        expr: max(cpstore_cluster_leaderless_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader."
          description: "Their keys cannot be read or written. Restore a majority of their replicas."
      - alert: CpstoreReplicasDiverged
        expr: max(cpstore_cluster_diverged_replicas) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} metadata replicas differ from another replica of their shard."
          description: "Run cpstore status, and follow docs/operations/divergence.md."
      - alert: CpstoreShardsUnderReplicated
        expr: max(cpstore_cluster_under_replicated_shards) > 0 unless max(cpstore_cluster_planned_down_nodes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a caught-up replica."
          description: "Restart the failed metadata server, or add one so that its replicas can be replaced."
      - alert: CpstoreStripesUnreadable
        expr: max(cpstore_cluster_unreadable_stripes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes have too few reachable fragments."
          description: "Bring the failed storage servers back with their disks intact. cpstore fsck names affected objects."
      - alert: CpstoreStripesUncounted
        expr: max(cpstore_cluster_uncounted_shards) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have not counted their stripes since the latest failure."
          description: "Stripes may be degraded or unreadable without an alert. Look for a flapping storage server, and run cpstore fsck."
      - alert: CpstoreZoneLossNotSurvived
        expr: max(cpstore_cluster_survives_zone_loss) == 0 and max(cpstore_cluster_zone_rule_in_force) == 1 unless max(cpstore_cluster_planned_down_nodes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The cluster would not survive the loss of a zone."
          description: "cpstore status gives the reason. Restore the servers that are down. Stripes that were written during a zone's outage are then spread; cpstore_cluster_concentrated_stripes counts them."
      - alert: CpstorePutsRefused
        expr: max(cpstore_cluster_missing_failure_domains) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A stripe needs {{ $value }} more machines or racks with free space."
          description: "Puts fail. Restart the storage servers that are down, free space, or add servers. cpstore status names other causes."
      - alert: CpstoreShardsReadOnly
        expr: max(cpstore_cluster_read_only_shards) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards refuse writes, because their ID horizon is ahead of the cluster's time."
          description: "Correct the clocks if most are behind. If they were ahead, see Wall clock in docs/internals/formats/shard.md."
      - alert: CpstoreRecoveryUnconfirmed
        expr: max(cpstore_cluster_unconfirmed_recovery_shards) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} recovered shards reclaim no space."
          description: "Finish the recovery procedure in docs/operations/recovery.md, which ends with cpstore confirm-recovery."
      - alert: CpstoreBackupStale
        expr: max(cpstore_cluster_backup_age_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The metadata backup is missing, or more than a minute old."
          description: "Start cpstore backup --follow, or read its log. See docs/operations/backup.md."
      - alert: CpstoreRepairStalled
        expr: max(cpstore_cluster_degraded_stripes) > 0 and max(cpstore_cluster_degraded_stripes) >= max(cpstore_cluster_degraded_stripes offset 30m) unless max(cpstore_cluster_planned_down_nodes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stripes are degraded, and the number is not falling."
          description: "Repair needs k+m machines with free space. Check capacity and repair_rate."
      - alert: CpstoreNodesDown
        expr: max(cpstore_cluster_down_nodes) - (max(cpstore_cluster_planned_down_nodes) or vector(0)) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes send no heartbeats."
          description: "cpstore status names them. Restart them, or drain those that will not return."
      - alert: CpstoreMetadataServerSlow
        # A marked server has no load, so its mark clears and returns. The range covers those gaps.
        expr: max(max_over_time(cpstore_cluster_slow_nodes[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} metadata servers are too slow to lead."
          description: "cpstore status names them. Check their disks, network links and processors, or drain them."
      - alert: CpstoreClockSkew
        expr: max(cpstore_cluster_max_clock_skew_seconds) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A node's clock differs from the cluster's by {{ $value | humanizeDuration }}."
          description: "cpstore status names it. Repair its time synchronization. The cluster works as long as most machines' clocks are right."
      - alert: CpstoreDisksOffline
        expr: max(cpstore_cluster_offline_disks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks are offline."
          description: "cpstore status names them. Replace or drain them."
      - alert: CpstoreCapacityLow
        expr: max(cpstore_cluster_free_bytes) / max(cpstore_cluster_capacity_bytes) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is free."
          description: "Add disks or storage servers. Repair needs free space too."
      - alert: CpstoreDiskNearlyFull
        expr: max(cpstore_cluster_max_disk_used_ratio) > 0.95
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The fullest disk is {{ $value | humanizePercentage }} used."
          description: "A full disk refuses new fragments. Add capacity, or free the space that other programs use on it."
      - alert: CpstoreFlashNearlyFull
        expr: max(cpstore_cluster_flash_free_bytes) < 0.1 * max(cpstore_cluster_flash_capacity_bytes)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Flash is over 90% used."
          description: "At 95%, small objects go to hard disks. Check that those have space, or add flash."
      - alert: CpstoreMetadataDiskNearlyFull
        expr: max(cpstore_cluster_max_metadata_disk_used_ratio) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The fullest metadata disk is {{ $value | humanizePercentage }} used."
          description: "At 100%, puts are refused. Enlarge the metadata disks, or add metadata servers."
      - alert: CpstoreMetadataDiskFull
        expr: max(cpstore_cluster_max_metadata_disk_used_ratio) >= 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A metadata disk is full."
          description: "Puts fail once most replicas of a shard are. See 'Metadata disks are full' in docs/operations/disks.md."
      - alert: CpstoreAuditLogDroppingRecords
        expr: increase(cpstore_audit_log_dropped_records_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has dropped audit records of the stream {{ $labels.stream }}."
          description: "Its audit_log_directory is blocked, full or not writable. The other metadata servers hold copies, except of reads and refusals. A gateway drops the refusals that it cannot report."
      - alert: CpstoreAuditLogRefusingReads
        expr: increase(cpstore_audit_log_refused_reads_total[5m]) > 0 or cpstore_audit_log_refusing_reads == 1
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses the reads of audited buckets, because it cannot record them."
          description: "Repair its audit_log_directory, or stop the server. See docs/reference/audit-log.md."
      - alert: CpstoreAbortedWriteNotReclaimed
        expr: max(cpstore_cluster_oldest_unconfirmed_fragment_age_seconds) > 15 * 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The oldest unreclaimed aborted write is {{ $value | humanizeDuration }} old."
          description: "Space is due back within 15 minutes at the default stage_timeout. Check that every shard has a leader that the storage servers can reach."
      - alert: CpstoreDeletesStalled
        expr: max(cpstore_cluster_queued_deletes) > 100000 and max(cpstore_cluster_queued_deletes) >= max(cpstore_cluster_queued_deletes offset 30m) unless max(cpstore_cluster_planned_down_nodes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} fragment deletes are queued, and the number is not falling."
          description: "Deletes wait for their disk. Restart its server, or drain the disk if it will not return."
      - alert: CpstoreClientsFailing
        expr: max(cpstore_cluster_client_failures_per_second) / max(cpstore_cluster_client_operations_per_second) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the clients' operations fail."
          description: "Read the verdict of cpstore status. If it names no other fault, check for overload and the clients' network."
      - alert: CpstoreClientsSlow
        expr: max(cpstore_cluster_client_put_p99_seconds) >= 0.25 or max(cpstore_cluster_client_get_p99_seconds) >= 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients see a p99 of {{ $value | humanizeDuration }}."
          description: "Follow docs/operations/slow-requests.md."
      - alert: CpstoreStorageDiskOffline
        expr: cpstore_storage_disk_offline == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.disk }} of {{ $labels.instance }} is offline."
          description: "cpstore status gives the reason. Replace or drain the disk. If it is drained, remove it from the server's disks."
      - alert: CpstoreStorageDiskNearlyFull
        expr: cpstore_storage_free_bytes / cpstore_storage_capacity_bytes < 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.disk }} of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."
          description: "Add capacity, or free the space that other programs use on it."
      - alert: CpstoreStorageDiskCorrupt
        expr: increase(cpstore_storage_corrupt_fragments_total[6h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.disk }} of {{ $labels.instance }} has corrupt fragments."
          description: "Repair rebuilds them. Check the device's SMART data and the kernel log, and drain the disk if this recurs."
      - alert: CpstoreStorageDiskSlow
        expr: rate(cpstore_storage_sync_seconds_sum[5m]) / rate(cpstore_storage_sync_seconds_count[5m]) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.disk }} of {{ $labels.instance }} takes {{ $value | humanizeDuration }} per sync."
          description: "Check the device and what else uses it, or drain the disk."
      - alert: CpstoreMirrorLagging
        expr: cpstore_mirror_lag_seconds > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mirror of {{ $labels.bucket }} is {{ $value | humanizeDuration }} behind."
          description: "+Inf means that it has not yet compared all keys. Its log names an outage or the keys that fail. Otherwise raise --bandwidth, or add processes with --share."
      - alert: CpstoreMirrorConflicts
        expr: cpstore_mirror_conflicts > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys of {{ $labels.bucket }} have other content at the mirror's target."
          description: "Its log names them. Follow 'Conflicts' in docs/guide/mirror.md."
      - alert: CpstoreMirrorDown
        expr: last_over_time(cpstore_mirror_lag_seconds[7d]) unless cpstore_mirror_lag_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The mirror of {{ $labels.bucket }} on {{ $labels.instance }} is no longer scraped."
          description: "Start it again. If it was retired, silence this alert for a week."
