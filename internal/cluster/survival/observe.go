package survival

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// DiskHangTimeout is the duration from which the hang of a metadata server's disk counts as a failure.
const DiskHangTimeout = 10 * time.Second

// HasHungDisk reports whether a metadata server's disk has hung for DiskHangTimeout. reported may be nil.
func HasHungDisk(reported *protocol.NodeStatus) bool {
	return reported.GetDiskHangMs() >= uint64(DiskHangTimeout.Milliseconds())
}

// isWorking is the one rule for whether a server counts toward a Raft group or the witnesses. reported may be nil.
func isWorking(reported *protocol.NodeStatus) bool {
	return (reported != nil) && !reported.IsDown && (reported.WitnessFailure == "") &&
		!reported.IsUnverified && !reported.LacksGenerationLease && !HasHungDisk(reported)
}

// evidence indexes a ClusterStatus.
type evidence struct {
	view   *clustermap.View
	nodes  map[protocol.NodeID]*protocol.NodeStatus
	disks  map[protocol.DiskID]*protocol.DiskReport
	groups map[protocol.GroupID]*protocol.GroupReport
}

// Observe returns the model of the state that details reports. view holds the map of details.
func Observe(view *clustermap.View, details *protocol.ClusterStatus) *Cluster {
	e := evidence{
		view: view, nodes: map[protocol.NodeID]*protocol.NodeStatus{},
		disks: map[protocol.DiskID]*protocol.DiskReport{}, groups: map[protocol.GroupID]*protocol.GroupReport{},
	}
	c := &Cluster{settings: view.Settings(), servers: view.ListServers(), isFull: map[protocol.NodeID]bool{}}
	for _, reported := range details.Nodes {
		e.nodes[reported.NodeId] = reported
		if reported.MetadataSpace.IsFull() {
			c.isFull[reported.NodeId] = true
		}
		for _, report := range reported.Disks {
			if !reported.IsDown && (view.Disk(report.DiskId).GetNodeId() == reported.NodeId) {
				e.disks[report.DiskId] = report
			}
		}
	}
	for _, group := range details.Groups {
		e.groups[group.GroupId] = group.Report
		if group.Report.GetIsReadOnly() {
			c.readOnlyShardCount++
		}
	}
	for _, group := range view.Groups() {
		c.groups = append(c.groups, e.observeGroup(group))
	}
	workingNodes := filterNodes(view.Nodes(), func(node *protocol.Node) bool { return isWorking(e.nodes[node.Id]) })
	for _, set := range view.ListWitnessSets() {
		c.witnessSets = append(c.witnessSets, newWitnessQuorum(set, workingNodes))
	}
	c.stripes = e.observeStripes()
	c.writableNodes = e.listOwners(e.isWritable)
	c.unrestrictedNodes = e.listOwners(func(disk *protocol.Disk) bool {
		return e.isWritable(disk) && !placement.IsRestrictedDisk(view, disk.Id)
	})
	return c
}

// observeGroup needs a majority of the caught-up voters, of the members after an unfinished move, and of the outgoing
// voters of a joint configuration. A diverged replica does not count, because it may be unable to lead.
func (e evidence) observeGroup(group *protocol.Group) raftGroup {
	report := e.groups[group.Id]
	observed := raftGroup{isUnreported: report == nil, isControl: group.Id == protocol.ControlGroupID}
	isInGroup := func(divergence *protocol.Divergence) bool { return divergence.GroupId == group.Id }
	outgoingVoterIDs := report.GetOutgoingVoterIds()
	var voters, members, votingMembers, outgoingVoters []*protocol.Node
	memberCount := 0
	for _, replica := range group.Replicas {
		node := e.view.Node(replica.NodeID())
		reported := e.nodes[node.Id]
		observed.nodes = append(observed.nodes, node)
		if !replica.IsLeaving {
			memberCount++
		}
		isDiverged := slices.ContainsFunc(reported.GetDivergences(), isInGroup)
		if !isWorking(reported) || (replica.StoreId != node.StoreId) || isDiverged {
			continue
		}
		if !replica.IsLeaving {
			members = append(members, node)
		}
		if (report != nil) && !slices.Contains(report.HealthyVoterIds, replica.Id) {
			continue
		}
		voters = append(voters, node)
		if !replica.IsLeaving {
			votingMembers = append(votingMembers, node)
		}
		if slices.Contains(outgoingVoterIDs, replica.Id) {
			outgoingVoters = append(outgoingVoters, node)
		}
	}
	// Surplus voters may have left since the report, also while a member is down.
	if len(voters) > memberCount {
		members = votingMembers
	}
	observed.quorums = []quorum{
		{nodes: voters, size: max(memberCount, len(voters))/2 + 1}, {nodes: members, size: memberCount/2 + 1},
	}
	if len(outgoingVoterIDs) > 0 {
		observed.quorums = append(observed.quorums, quorum{nodes: outgoingVoters, size: len(outgoingVoterIDs)/2 + 1})
	}
	return observed
}

// observeStripes counts a disk as intact only on evidence: it is online and audited, and no shard suspects it.
func (e evidence) observeStripes() stripeModel {
	settings := e.view.Settings()
	s := stripeModel{
		parityCount: int(settings.GetGuaranteedParityCount()), rackLimit: settings.GetMaxFragmentsPerRack(),
		isImpaired: map[protocol.NodeID]bool{}, spread: e.observeSpread(),
	}
	basis := e.view.ComputeCountBasis()
	isSuspect := map[protocol.DiskID]bool{}
	isCounted := true
	isDegraded := false
	for shardID := range protocol.ShardID(settings.GetShardCount()) {
		report := e.groups[shardID].GetRepair()
		isCounted = isCounted && basis.IsCountCurrent(report)
		isDegraded = isDegraded || (report.GetDegradedStripeCount() > 0)
		s.hasUnreadableStripes = s.hasUnreadableStripes || (report.GetUnreadableStripeCount() > 0)
		if !basis.HasCurrentSuspects(report) {
			s.unreportedShardCount++
		}
		for _, diskID := range report.GetSuspectDiskIds() {
			isSuspect[diskID] = true
		}
	}
	for diskID, report := range e.disks {
		isCounted = isCounted && !report.IsUnaudited
		isSuspect[diskID] = isSuspect[diskID] || report.IsUnaudited
	}
	// If no stripe lacks a fragment, none has one on a disk that the map shows as unreachable.
	isComplete := isCounted && !isDegraded && !s.hasUnreadableStripes
	mayHoldFragments := func(disk *protocol.Disk) bool {
		isRebuilt := isComplete && (disk.State == protocol.State_STATE_LOST)
		return isSuspect[disk.Id] || (!isRebuilt && (disk.State != protocol.State_STATE_REMOVED))
	}
	s.holders = e.listOwners(mayHoldFragments)
	for _, disk := range e.view.Disks() {
		isUnreachable := e.view.IsDiskUnreachable(disk)
		isUnreadable := isUnreachable || !e.isOnline(disk)
		if isSuspect[disk.Id] || (mayHoldFragments(disk) && isUnreadable && (!isComplete || !isUnreachable)) {
			s.isImpaired[disk.NodeId] = true
		}
	}
	if isDegraded && (len(s.isImpaired) == 0) {
		s.unlocatedCount = 1
	}
	return s
}

func (e evidence) observeSpread() ZoneSpread {
	zoneEpoch := e.view.Settings().GetZoneEpoch()
	if zoneEpoch == 0 {
		return ZoneSpread{}
	}
	spread := ZoneSpread{IsZoneRuleInForce: true}
	for shardID := range protocol.ShardID(e.view.Settings().GetShardCount()) {
		report := e.groups[shardID].GetRepair()
		spread.ConcentratedStripeCount += report.GetConcentratedStripeCount()
		if report.GetScannedZoneEpoch() != zoneEpoch {
			spread.UnscannedShardCount++
		}
	}
	return spread
}

func (e evidence) isOnline(disk *protocol.Disk) bool {
	return !disk.IsOffline && (e.disks[disk.Id] != nil) && !e.disks[disk.Id].IsOffline
}

func (e evidence) isWritable(disk *protocol.Disk) bool {
	isActive := e.view.GetDiskState(disk) == protocol.State_STATE_ACTIVE
	return isActive && e.isOnline(disk) && (e.disks[disk.Id].FreeBytes > protocol.MaxFragmentBytes)
}

// listOwners returns the nodes that have a selected disk.
func (e evidence) listOwners(isSelected func(*protocol.Disk) bool) []*protocol.Node {
	isOwner := map[protocol.NodeID]bool{}
	for _, disk := range e.view.Disks() {
		isOwner[disk.NodeId] = isOwner[disk.NodeId] || isSelected(disk)
	}
	return filterNodes(e.view.Nodes(), func(node *protocol.Node) bool { return isOwner[node.Id] })
}
