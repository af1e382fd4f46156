package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// Status summarizes a cluster. Sums over shards omit the leaderless ones, and removed nodes and disks are omitted.
type Status struct {
	Verdict Verdict `json:"verdict"`
	// IsPartial means that no control leader answered. The status then comes from a cached map and a poll of its
	// servers. It has no history, clock skews or heartbeat ages, and says nothing about gateways.
	IsPartial bool   `json:"is_partial,omitempty"`
	Epoch     uint64 `json:"epoch"`
	// LeaderlessShardIDs excludes the control group.
	LeaderlessShardIDs []protocol.ShardID `json:"leaderless_shard_ids,omitempty"`
	// ShardCount excludes the control group; the two counts after it include that group.
	ShardCount                uint32 `json:"shard_count"`
	UnderReplicatedShardCount uint32 `json:"under_replicated_shard_count"`
	LeaderlessShardCount      uint32 `json:"leaderless_shard_count"`
	ControlLeader             string `json:"control_leader"`
	ObjectCount               uint64 `json:"object_count"`
	ObjectBytes               uint64 `json:"object_bytes"`
	DegradedStripeCount       uint64 `json:"degraded_stripe_count"`
	UnreadableStripeCount     uint64 `json:"unreadable_stripe_count"`
	DownNodeCount             int    `json:"down_node_count"`
	SlowNodeCount             int    `json:"slow_node_count"`
	// MaxClockSkewMs is the largest absolute NodeStatus.ClockSkewMs.
	MaxClockSkewMs int64 `json:"max_clock_skew_ms"`
	// UncountedShardCount counts the shards whose stripe counts do not yet reflect the present failures.
	// Unless it is 0, DegradedStripeCount and UnreadableStripeCount may be too low.
	UncountedShardCount uint32 `json:"uncounted_shard_count"`
	// UnconfirmedRecoveryShardCount counts the recovered shards that delete no fragment until ConfirmRecovery.
	UnconfirmedRecoveryShardCount uint32 `json:"unconfirmed_recovery_shard_count"`
	// SearchingShardCount counts those of them that may yet find moved fragments on the reachable disks.
	SearchingShardCount uint32 `json:"searching_shard_count"`
	// HasUncheckedRuns means that no manifest is served until recover has checked the runs.
	HasUncheckedRuns bool `json:"has_unchecked_runs,omitempty"`
	// ReadOnlyShardCount counts the shards that refuse writes because their ID horizon is in the future.
	ReadOnlyShardCount uint32 `json:"read_only_shard_count"`
	// BalancingShardCount counts the groups that move a replica for balance, which does not reduce their redundancy.
	BalancingShardCount uint32 `json:"balancing_shard_count"`
	// PlannedDownNodeCount counts the nodes of DownNodeCount that are in maintenance.
	PlannedDownNodeCount int `json:"planned_down_node_count"`
	// ObjectLayout is that of new objects. They are encrypted from layout 2 on.
	ObjectLayout uint32 `json:"object_layout"`
	// IsRebalancingPaused is set by an operator, and during any maintenance.
	IsRebalancingPaused bool `json:"is_rebalancing_paused"`
	// Divergences has an element for each metadata replica whose state differs from another's.
	Divergences []Divergence `json:"divergences,omitempty"`
	// MissingMounts has an element for each file system without which a node was started.
	MissingMounts []clustermap.MissingMount `json:"missing_mounts,omitempty"`

	Redundancy  Redundancy          `json:"redundancy"`
	Capacity    Capacity            `json:"capacity"`
	Repair      Repair              `json:"repair"`
	Reclamation Reclamation         `json:"reclamation"`
	Backup      Backup              `json:"backup"`
	Witnesses   Witnesses           `json:"witnesses"`
	Survival    survival.Assessment `json:"survival"`
	// Clients is nil if no client has reported recently.
	Clients *ClientActivity `json:"clients,omitempty"`
	Drains  []DrainProgress `json:"drains,omitempty"`
	// Nodes is sorted by role and name.
	Nodes []NodeStatus `json:"nodes"`
	// Details is the control leader's reply, from which the other fields are computed.
	Details *protocol.ClusterStatus `json:"-"`

	lostOfflineDiskCount int
	// exceedsHideableLimit means that placement.CheckReturned is the cause of Capacity.MissingFailureDomainCount.
	exceedsHideableLimit bool
	fileSystems          FileSystemSet
}

// Capacity describes the active disks. A file system that several of them share counts once.
type Capacity struct {
	TotalBytes       uint64  `json:"total_bytes"`
	FreeBytes        uint64  `json:"free_bytes"`
	StoredBytes      uint64  `json:"stored_bytes"`
	MaxDiskUsedRatio float64 `json:"max_disk_used_ratio"`
	// OfflineDiskCount includes lost and missing disks, but not draining ones.
	OfflineDiskCount int `json:"offline_disk_count"`
	// MissingFailureDomainCount is how many fragments of a full stripe no disk can take. Unless it is 0, puts fail.
	MissingFailureDomainCount int `json:"missing_failure_domain_count"`
	// FullDiskCount counts the online disks without room for a fragment of the largest size.
	FullDiskCount int `json:"full_disk_count"`
	// These two are the parts of TotalBytes and FreeBytes that are on flash.
	FlashTotalBytes uint64 `json:"flash_total_bytes"`
	FlashFreeBytes  uint64 `json:"flash_free_bytes"`
}

// Repair is the progress of rebuilds and drains. A shard's counters restart when its leader changes.
type Repair struct {
	RepairedFragmentCount uint64  `json:"repaired_fragment_count"`
	RepairedBytes         uint64  `json:"repaired_bytes"`
	BytesPerSecond        float64 `json:"bytes_per_second"`
	LostDiskCount         int     `json:"lost_disk_count"`
	DrainingDiskCount     int     `json:"draining_disk_count"`
}

// Reclamation is the progress of garbage collection on the disks that report.
type Reclamation struct {
	QueuedDeleteCount        uint64 `json:"queued_delete_count"`
	UnconfirmedFragmentCount uint64 `json:"unconfirmed_fragment_count"`
	// OldestUnconfirmedAgeSeconds bounds the age of the oldest unreclaimed aborted write, whose fragments stay
	// unconfirmed until they are deleted. Stripes that were attached to an upload count in QueuedDeleteCount instead.
	OldestUnconfirmedAgeSeconds float64 `json:"oldest_unconfirmed_age_seconds"`
	// UnreclaimedBytes is the data of deleted fragments whose space is still allocated.
	UnreclaimedBytes uint64 `json:"unreclaimed_bytes"`
	// ReclaimedBytes counts from the start of each storage server's process.
	ReclaimedBytes uint64  `json:"reclaimed_bytes"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// NodeStatus describes one node. Role and State are lowercase, such as "storage" and "draining".
type NodeStatus struct {
	ID             protocol.NodeID `json:"id"`
	Name           string          `json:"name"`
	Role           string          `json:"role"`
	Address        string          `json:"address"`
	Machine        string          `json:"machine"`
	Rack           string          `json:"rack"`
	Zone           string          `json:"zone,omitempty"`
	State          string          `json:"state"`
	IsDown         bool            `json:"is_down"`
	IsSlow         bool            `json:"is_slow,omitempty"`
	HeartbeatAgeMs uint64          `json:"heartbeat_age_ms"`
	ReplicaCount   int             `json:"replica_count"`
	LeaderCount    int             `json:"leader_count"`
	Disks          []DiskStatus    `json:"disks,omitempty"`
	// ClockSkewMs is how far the machine's clock is ahead of the median of all, or 0 if that is unknown.
	ClockSkewMs int64 `json:"clock_skew_ms"`
	// Version is empty while the node sends no heartbeats.
	Version string `json:"version"`
	// MaintenanceEnd is zero unless the node is in maintenance.
	MaintenanceEnd time.Time `json:"maintenance_end,omitzero"`
	// MetadataDisk is set for a metadata server that reports it.
	MetadataDisk *MetadataDisk `json:"metadata_disk,omitempty"`
	// IsReadLogFailing means that the metadata server cannot record reads, and refuses those of audited buckets.
	IsReadLogFailing bool `json:"is_read_log_failing,omitempty"`
	// IsDiskHung means that the metadata server's writes have not completed for survival.DiskHangTimeout.
	IsDiskHung bool `json:"is_disk_hung,omitempty"`
	// IsUnverified means that the metadata server counts only in unanimous decisions, until the witnesses answer it.
	IsUnverified bool `json:"is_unverified,omitempty"`
	// LacksGenerationLease means that the metadata server refuses clients, until the witnesses answer it.
	LacksGenerationLease bool `json:"lacks_generation_lease,omitempty"`
	// RecommendedSysctls has NAME=VALUE for each kernel setting that should change on the machine.
	RecommendedSysctls []string `json:"recommended_sysctls,omitempty"`
}

// FormatLocation returns the rack, after the zone and a slash if the node has one.
func (n NodeStatus) FormatLocation() string {
	if n.Zone == "" {
		return n.Rack
	}
	return n.Zone + "/" + n.Rack
}

// MaxNormalClockSkew is the skew above which a node's clock is reported as wrong. deploy/alerts.yml repeats it.
const MaxNormalClockSkew = 10 * time.Second

// DescribeClockSkew returns a text such as "clock 2m0s behind", or "" for a skew within MaxNormalClockSkew.
func (n NodeStatus) DescribeClockSkew() string {
	skew := time.Duration(n.ClockSkewMs) * time.Millisecond
	if skew.Abs() <= MaxNormalClockSkew {
		return ""
	}
	direction := "ahead"
	if skew < 0 {
		direction = "behind"
	}
	return "clock " + skew.Abs().Round(time.Second).String() + " " + direction
}

// DiskStatus describes one disk. Its sizes come from the latest heartbeat or, without one, from the map.
// A configured directory that its server has never opened has ID 0 and the state "missing".
type DiskStatus struct {
	ID            protocol.DiskID `json:"id"`
	Path          string          `json:"path"`
	Class         string          `json:"class,omitempty"`
	State         string          `json:"state"`
	IsOffline     bool            `json:"is_offline"`
	CapacityBytes uint64          `json:"capacity_bytes"`
	FreeBytes     uint64          `json:"free_bytes"`
	StoredBytes   uint64          `json:"stored_bytes"`
	FragmentCount uint64          `json:"fragment_count"`
	// OfflineReason is the explanation from the disk's server, if any.
	OfflineReason string `json:"offline_reason,omitempty"`
	// DrainedShardCount reaches Status.ShardCount when a draining disk is about to be removed.
	DrainedShardCount int `json:"drained_shard_count,omitempty"`
	// IsReturned means that the disk is back after its replacement, and that nothing is deleted from it yet.
	IsReturned bool `json:"is_returned,omitempty"`
	// IsUnaudited means that the disk was reopened, and may lack fragments that no count includes yet.
	IsUnaudited bool `json:"is_unaudited,omitempty"`

	fileSystem fileSystemKey
}

// GetStatus asks the control leader for the cluster's state.
func GetStatus(ctx context.Context, router *routing.Router) (*Status, error) {
	details := new(protocol.ClusterStatus)
	err := router.CallGroup(
		ctx, protocol.ControlGroupID,
		rpc.Request{Method: protocol.Method_GET_STATUS, Message: new(protocol.Empty), Response: details},
	)
	if err != nil {
		return nil, err
	}
	return Summarize(details), nil
}

// Summarize computes a Status from the control leader's reply.
func Summarize(details *protocol.ClusterStatus) *Status {
	view := clustermap.New(details.Map)
	status := &Status{
		Epoch: view.Epoch(), ShardCount: view.Settings().GetShardCount(),
		UnderReplicatedShardCount: details.UnderReplicatedShardCount, Details: details,
		HasUncheckedRuns: view.HasUncheckedRuns(),
	}
	replicaCounts := map[protocol.NodeID]int{}
	leaderCounts := map[protocol.NodeID]int{}
	drainedShardCounts := map[protocol.DiskID]int{}
	basis := view.ComputeCountBasis()
	for _, group := range details.Groups {
		status.addGroup(view, group, basis)
		leaderCounts[group.LeaderNodeId]++
		for _, replica := range view.Group(group.GroupId).GetReplicas() {
			replicaCounts[replica.NodeID()]++
		}
		if group.GroupId != protocol.ControlGroupID {
			for _, diskID := range group.Report.GetRepair().GetDrainedDiskIds() {
				drainedShardCounts[diskID]++
			}
		}
	}
	status.ObjectLayout = view.Settings().GetEffectiveObjectLayout()
	status.IsRebalancingPaused = clustermap.IsRebalancingPaused(view.Settings(), view.Nodes())
	status.MissingMounts = view.ListMissingMounts()
	disks := status.addDisks(view, drainedShardCounts)
	for _, reported := range details.Nodes {
		node := view.Node(reported.NodeId)
		if node.State == protocol.State_STATE_REMOVED {
			continue
		}
		status.addDivergences(view, reported)
		if reported.IsDown {
			status.DownNodeCount++
		}
		var maintenanceEnd time.Time
		if node.IsInMaintenance() {
			maintenanceEnd = time.UnixMilli(node.MaintenanceEndUnixMs).UTC()
		}
		if reported.IsDown && node.IsInMaintenance() {
			status.PlannedDownNodeCount++
		}
		if node.IsSlow {
			status.SlowNodeCount++
		}
		status.MaxClockSkewMs = max(status.MaxClockSkewMs, reported.ClockSkewMs, -reported.ClockSkewMs)
		status.Nodes = append(status.Nodes, NodeStatus{
			ID: node.Id, Name: node.Name, Role: formatEnum(node.Role.String()), Address: node.Address,
			Machine: node.Machine, Rack: node.Rack, Zone: node.Zone,
			State: formatEnum(node.State.String()), IsDown: reported.IsDown, HeartbeatAgeMs: reported.HeartbeatAgeMs,
			ClockSkewMs: reported.ClockSkewMs, RecommendedSysctls: reported.RecommendedSysctls,
			IsSlow: node.IsSlow, Version: reported.Version, MaintenanceEnd: maintenanceEnd,
			MetadataDisk: newMetadataDisk(reported.MetadataSpace), IsReadLogFailing: reported.IsReadLogFailing,
			IsDiskHung: survival.HasHungDisk(reported), IsUnverified: reported.IsUnverified,
			LacksGenerationLease: reported.LacksGenerationLease,
			ReplicaCount:         replicaCounts[node.Id], LeaderCount: leaderCounts[node.Id], Disks: disks[node.Id],
		})
	}
	slices.SortFunc(status.Nodes, func(a, b NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), CompareNames(a.Name, b.Name))
	})
	sampleCount := len(details.History)
	if sampleCount > 0 {
		latest := details.History[sampleCount-1]
		status.Repair.BytesPerSecond = latest.RepairedBytesPerSecond
		status.Reclamation.BytesPerSecond = latest.ReclaimedBytesPerSecond
	}
	status.Redundancy = summarizeRedundancy(view, details.Groups)
	status.Clients = summarizeClients(details.History)
	status.Witnesses = summarizeWitnesses(view, details)
	status.Drains = status.listDrains(view)
	status.Survival = survival.Observe(view, details).Assess()
	status.Verdict = status.computeVerdict()
	return status
}

func (s *Status) addGroup(view *clustermap.View, group *protocol.GroupStatus, basis clustermap.CountBasis) {
	if group.LeaderNodeId == 0 {
		s.LeaderlessShardCount++
	}
	if view.FindBalanceTarget(view.Group(group.GroupId)) != nil {
		s.BalancingShardCount++
	}
	if group.GroupId == protocol.ControlGroupID {
		s.ControlLeader = view.Node(group.LeaderNodeId).GetName()
		return
	}
	if group.LeaderNodeId == 0 {
		s.LeaderlessShardIDs = append(s.LeaderlessShardIDs, group.GroupId)
	}
	report := group.Report
	repair := group.Report.GetRepair()
	s.ObjectCount += report.GetObjectCount()
	s.ObjectBytes += report.GetObjectBytes()
	s.Reclamation.QueuedDeleteCount += report.GetQueuedDeleteCount()
	s.Backup.addShard(report)
	if report.GetIsReadOnly() {
		s.ReadOnlyShardCount++
	}
	if view.HasUnconfirmedRecovery(group.GroupId) {
		s.UnconfirmedRecoveryShardCount++
		if repair.GetIsSearching() || !isCountCurrent(group, basis) {
			s.SearchingShardCount++
		}
	}
	if !isCountCurrent(group, basis) {
		s.UncountedShardCount++
	}
	s.DegradedStripeCount += repair.GetDegradedStripeCount()
	s.UnreadableStripeCount += repair.GetUnreadableStripeCount()
	s.Repair.RepairedFragmentCount += repair.GetRepairedFragmentCount()
	s.Repair.RepairedBytes += repair.GetRepairedBytes()
}

// addDisks adds every disk to the totals, and returns their statuses by node ID.
func (s *Status) addDisks(
	view *clustermap.View, drainedShardCounts map[protocol.DiskID]int,
) map[protocol.NodeID][]DiskStatus {
	s.fileSystems = FileSystemSet{}
	disks := map[protocol.NodeID][]DiskStatus{}
	reports := map[protocol.DiskID]*protocol.DiskReport{}
	for _, node := range s.Details.Nodes {
		for _, report := range node.Disks {
			if report.DiskId != 0 {
				reports[report.DiskId] = report
			} else if view.Node(node.NodeId).GetState() != protocol.State_STATE_REMOVED {
				missing := DiskStatus{Path: report.Path, State: stateMissing, IsOffline: true}
				missing.OfflineReason = report.OfflineReason
				disks[node.NodeId] = append(disks[node.NodeId], missing)
				s.Capacity.OfflineDiskCount++
			}
		}
	}
	s.Capacity.MissingFailureDomainCount, s.exceedsHideableLimit = countMissingFailureDomains(view, reports)
	for _, disk := range view.Disks() {
		isRebuilt := disk.IsReplaced && disk.IsOffline && s.DegradedStripeCount == 0 && s.UncountedShardCount == 0
		if disk.State == protocol.State_STATE_REMOVED || (isRebuilt && !s.exceedsHideableLimit) {
			continue
		}
		diskStatus := s.addDisk(view.Node(disk.NodeId), disk, reports[disk.Id])
		diskStatus.DrainedShardCount = drainedShardCounts[disk.Id]
		disks[disk.NodeId] = append(disks[disk.NodeId], diskStatus)
		// The shards learn of a failure from the map, which follows the heartbeats by seconds.
		if diskStatus.IsUnaudited || (!isOnline(reports[disk.Id]) && !view.IsDiskUnreachable(disk)) {
			s.UncountedShardCount = s.ShardCount
		}
	}
	return disks
}

// addDisk adds a disk to the totals and returns its own status. report may be nil.
func (s *Status) addDisk(node *protocol.Node, disk *protocol.Disk, report *protocol.DiskReport) DiskStatus {
	status := DiskStatus{
		ID: disk.Id, Path: disk.Path, State: formatEnum(disk.State.String()),
		IsOffline:     disk.IsOffline || report.GetIsOffline(),
		CapacityBytes: disk.CapacityBytes, FreeBytes: disk.FreeBytes, StoredBytes: disk.StoredBytes,
		FragmentCount: report.GetFragmentCount(),
		Class:         disk.Class.FormatName(),
	}
	status.OfflineReason = report.GetOfflineReason()
	status.fileSystem = newFileSystemKey(node, disk)
	status.IsReturned = disk.IsReturned
	status.IsUnaudited = report.GetIsUnaudited()
	if report != nil && !report.IsOffline {
		status.CapacityBytes = report.CapacityBytes
		status.FreeBytes = report.FreeBytes
		status.StoredBytes = report.StoredBytes
	}
	s.Reclamation.UnconfirmedFragmentCount += report.GetUnconfirmedFragmentCount()
	s.Reclamation.UnreclaimedBytes += report.GetUnreclaimedBytes()
	s.Reclamation.ReclaimedBytes += report.GetReclaimedBytes()
	s.Reclamation.OldestUnconfirmedAgeSeconds = max(
		s.Reclamation.OldestUnconfirmedAgeSeconds, float64(report.GetOldestUnconfirmedAgeMs())/1000,
	)
	// Its successor is in service, and its stripes count as degraded until they are rebuilt.
	if disk.IsReplaced && status.IsOffline {
		status.State = stateReplaced
		return status
	}
	if status.IsOffline && disk.State != protocol.State_STATE_DRAINING {
		s.Capacity.OfflineDiskCount++
	}
	switch disk.State {
	case protocol.State_STATE_ACTIVE:
		if isFull(report) {
			s.Capacity.FullDiskCount++
		}
		isFirst := s.fileSystems.AddDisk(status)
		if isFirst {
			s.Capacity.TotalBytes += status.CapacityBytes
			s.Capacity.FreeBytes += status.FreeBytes
		}
		if isFirst && (disk.Class == protocol.DiskClass_DISK_CLASS_FLASH) {
			s.Capacity.FlashTotalBytes += status.CapacityBytes
			s.Capacity.FlashFreeBytes += status.FreeBytes
		}
		s.Capacity.StoredBytes += status.StoredBytes
		s.Capacity.MaxDiskUsedRatio = max(
			s.Capacity.MaxDiskUsedRatio, ComputeUsedRatio(status.CapacityBytes, status.FreeBytes),
		)
	case protocol.State_STATE_LOST:
		s.Repair.LostDiskCount++
		if status.IsOffline {
			s.lostOfflineDiskCount++
		}
	case protocol.State_STATE_DRAINING:
		s.Repair.DrainingDiskCount++
	}
	return status
}

// ComputeUsedRatio returns the share of capacityBytes that is not free, or 0 for an unknown capacity.
func ComputeUsedRatio(capacityBytes, freeBytes uint64) float64 {
	if capacityBytes <= freeBytes {
		return 0
	}
	return float64(capacityBytes-freeBytes) / float64(capacityBytes)
}

// CompareNames orders node or rack names so that "storage-9" precedes "storage-10".
func CompareNames(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }

// formatEnum turns "STATE_ACTIVE" into "active".
func formatEnum(name string) string {
	_, value, _ := strings.Cut(name, "_")
	return strings.ToLower(value)
}
