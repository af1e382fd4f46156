package control

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// metrics exports cluster-wide gauges from the control leader. The other servers export none of them,
// so each has one series at a time, and its absence means that there is no leader.
type metrics struct {
	status atomic.Pointer[protocol.ClusterStatus]
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	m := new(metrics)
	if registerer != nil {
		registerer.MustRegister(m)
	}
	return m
}

// setStatus replaces the exported state; nil withdraws it.
func (m *metrics) setStatus(status *protocol.ClusterStatus) { m.status.Store(status) }

// Describe sends nothing, which makes this an unchecked collector: its series come and go with leadership.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	clusterStatus := m.status.Load()
	if clusterStatus == nil {
		return
	}
	status := admin.Summarize(clusterStatus)
	clients := cmp.Or(status.Clients, new(admin.ClientActivity))
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"map_epoch", "Epoch of the cluster map.", float64(status.Epoch)},
		{
			"under_replicated_shards", "Raft groups with a replica that is down or not yet a caught-up voter.",
			float64(status.UnderReplicatedShardCount),
		},
		{
			"leaderless_shards", "Raft groups without a recent report from a leader.",
			float64(status.LeaderlessShardCount),
		},
		{
			"diverged_replicas", "Metadata replicas whose state differs from another's.",
			float64(len(status.Divergences)),
		},
		{"objects", "Objects in the shards that have a leader.", float64(status.ObjectCount)},
		{"object_bytes", "Size of the objects in the shards that have a leader.", float64(status.ObjectBytes)},
		{"degraded_stripes", "Stripes known to lack a fragment.",
			convertStripeCount(status, status.DegradedStripeCount)},
		{"unreadable_stripes", "Stripes with fewer than k reachable fragments.",
			convertStripeCount(status, status.UnreadableStripeCount)},
		{"uncounted_shards", "Shards whose degraded stripes are not yet counted.", float64(status.UncountedShardCount)},
		{"missing_failure_domains", "Machines or racks with free space that must be added before a put can succeed.",
			float64(status.Capacity.MissingFailureDomainCount)},
		{"concentrated_stripes", "Stripes that have yet to be spread over the zones.",
			float64(status.Survival.ConcentratedStripeCount)},
		{"zone_rule_in_force", "1 if the zones and the coding let every stripe survive the loss of a zone.",
			convertFlag(status.Survival.IsZoneRuleInForce)},
		{"survives_zone_loss", "1 if every object stays readable without any one zone; NaN without zones.",
			convertSurvival(status.Survival.Zone)},
		{"survives_rack_loss", "1 if every object stays readable without any one rack; NaN without racks.",
			convertSurvival(status.Survival.Rack)},
		{"survivable_storage_machines", "Further storage machines without which every object stays readable.",
			float64(status.Survival.StorageMachineCount)},
		{"survivable_metadata_machines", "Further metadata machines without which every group keeps its majority.",
			float64(status.Survival.MetadataMachineCount)},
		{"low_parity_stripes", "Stripes with fewer parity fragments than the cluster's coding, at the latest scans.",
			float64(status.Redundancy.LowParityStripeCount)},
		{"recoding_due_bytes", "Bytes, without parity, that are yet to be re-coded, at the latest scans.",
			float64(status.Redundancy.DueBytes)},
		{"read_only_shards", "Shards whose ID horizon is in the future.", float64(status.ReadOnlyShardCount)},
		{"unconfirmed_recovery_shards", "Recovered shards that delete no fragment until an operator confirms.",
			float64(status.UnconfirmedRecoveryShardCount)},
		{"backup_age_seconds", "Age of the latest metadata backup, at its oldest shard.",
			status.Backup.GetAgeSeconds()},
		{"client_operations_per_second", "Operations that clients report.", clients.OperationsPerSecond},
		{"client_failures_per_second", "Operations that the cluster made fail.", clients.FailuresPerSecond},
		{"client_written_bytes_per_second", "Object data that clients write.", clients.WrittenBytesPerSecond},
		{"client_read_bytes_per_second", "Object data that clients read.", clients.ReadBytesPerSecond},
		{"client_put_p99_seconds", "Latency of puts of up to 1 MiB.", cmp.Or(clients.PutP99Ms/1000, math.NaN())},
		{"client_get_p99_seconds", "Time to the first byte of a get.", cmp.Or(clients.GetP99Ms/1000, math.NaN())},
		{"nodes", "Nodes that are not removed.", float64(len(status.Nodes))},
		{"down_nodes", "Nodes whose heartbeats have stopped.", float64(status.DownNodeCount)},
		{"planned_down_nodes", "Nodes that are down and in maintenance.", float64(status.PlannedDownNodeCount)},
		{"slow_nodes", "Metadata servers that lead no shard because they are slow.", float64(status.SlowNodeCount)},
		{"max_clock_skew_seconds", "Largest offset of a clock from the median.", float64(status.MaxClockSkewMs) / 1000},
		{"offline_disks", "Disks that their running server cannot use.", float64(status.Capacity.OfflineDiskCount)},
		{
			"lost_disks", "Disks whose fragments are rebuilt elsewhere because of an outage.",
			float64(status.Repair.LostDiskCount),
		},
		{"draining_disks", "Disks that are being emptied for removal.", float64(status.Repair.DrainingDiskCount)},
		{"capacity_bytes", "Capacity of the active disks.", float64(status.Capacity.TotalBytes)},
		{"free_bytes", "Free space of the active disks.", float64(status.Capacity.FreeBytes)},
		{"flash_capacity_bytes", "Capacity of the active flash disks.", float64(status.Capacity.FlashTotalBytes)},
		{"flash_free_bytes", "Free space of the active flash disks.", float64(status.Capacity.FlashFreeBytes)},
		{"max_disk_used_ratio", "Used share of the fullest active disk.", status.Capacity.MaxDiskUsedRatio},
		{"max_metadata_disk_used_ratio", "Used share of the fullest metadata disk, with its reserve.",
			status.ComputeMaxMetadataUsedRatio()},
		{
			"queued_deletes", "Fragment deletes that no disk has acknowledged yet.",
			float64(status.Reclamation.QueuedDeleteCount),
		},
		{"unreclaimed_bytes", "Deleted data that still takes space.", float64(status.Reclamation.UnreclaimedBytes)},
		{
			"unconfirmed_fragments", "Stored fragments whose write is uncommitted, or aborted and not yet reclaimed.",
			float64(status.Reclamation.UnconfirmedFragmentCount),
		},
		{
			"oldest_unconfirmed_fragment_age_seconds",
			"Upper bound on the age of the oldest unreclaimed aborted write on a reporting disk, except stripes " +
				"attached to an upload.", status.Reclamation.OldestUnconfirmedAgeSeconds,
		},
	} {
		output <- prometheus.MustNewConstMetric(
			prometheus.NewDesc("cpstore_cluster_"+gauge.name, gauge.help, nil, nil), prometheus.GaugeValue, gauge.value,
		)
	}
}

// convertStripeCount returns NaN in place of a stripeCount of 0 that does not cover every shard.
func convertStripeCount(status *admin.Status, stripeCount uint64) float64 {
	if stripeCount == 0 && status.UncountedShardCount > 0 {
		return math.NaN()
	}
	return float64(stripeCount)
}

// convertSurvival returns NaN if domain is nil.
func convertSurvival(domain *survival.Domain) float64 {
	if domain == nil {
		return math.NaN()
	}
	return convertFlag(domain.KeepsReads)
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
