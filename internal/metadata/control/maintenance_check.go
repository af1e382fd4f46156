package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const maintenanceAdvice = "counting servers that are already down, in maintenance, damaged, unaudited or " +
	"being relabeled; select fewer servers, wait for the others, or use --force"

// checkAvailabilityDuring refuses a maintenance, unless it is forced, if stopping its nodes could make objects
// unreadable. Nodes that are already down or in maintenance make nothing worse, so they cause no refusal.
func (d *draft) checkAvailabilityDuring(request *protocol.SetMaintenanceRequest, observed *observation) error {
	if request.IsForced || (request.DurationMs == 0) {
		return nil
	}
	// A node remains only if it has answered the poll behind observed.
	isStopping := map[protocol.NodeID]bool{}
	isRemaining := map[protocol.NodeID]bool{}
	for _, node := range d.Nodes {
		if !node.IsDown && !node.IsInMaintenance() {
			isStopping[node.Id] = slices.Contains(request.NodeIds, node.Id)
			isRemaining[node.Id] = !isStopping[node.Id] && (observed.nodes[node.Id].heartbeat != nil)
		}
	}
	lostGroupCount := 0
	hasStoppingNode := func(replica *protocol.Replica) bool { return isStopping[replica.NodeID()] }
	for _, group := range d.Groups {
		isAffected := slices.ContainsFunc(group.Replicas, hasStoppingNode)
		if isAffected && !hasMajorityOn(group, observed, isRemaining) {
			lostGroupCount++
		}
	}
	if lostGroupCount > 0 {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"%d of %d metadata groups would lose their majority, %s", lostGroupCount, len(d.Groups), maintenanceAdvice)
	}
	err := d.checkStripesDuring(isStopping, isRemaining, observed)
	if err != nil {
		return err
	}
	return d.checkWitnessesDuring(isStopping, isRemaining)
}

// checkWitnessesDuring requires the quorum of the generation lease. The members in maintenance are replaced if others
// exist, but the nodes may stop before that.
func (d *draft) checkWitnessesDuring(isStopping, isRemaining map[protocol.NodeID]bool) error {
	for _, set := range clustermap.New(d.CloneVT()).ListWitnessSets() {
		stoppingCount := set.CountMembers(func(nodeID protocol.NodeID) bool { return isStopping[nodeID] })
		remainingCount := set.CountMembers(func(nodeID protocol.NodeID) bool { return isRemaining[nodeID] })
		quorumSize := set.GetQuorumSize(clustermap.BasicQuorum)
		if (stoppingCount > 0) && (remainingCount < quorumSize) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"every shard would stop: they need %d of the %d witnesses and would have %d, %s",
				quorumSize, len(set.NodeIDs), remainingCount, maintenanceAdvice)
		}
	}
	return nil
}

// checkStripesDuring counts a disk as available only on evidence: it is online and audited, and no shard suspects it.
func (d *draft) checkStripesDuring(isStopping, isRemaining map[protocol.NodeID]bool, observed *observation) error {
	disks := d.listReferencedDisks(observed)
	if !slices.ContainsFunc(disks, func(disk *protocol.Disk) bool { return isStopping[disk.NodeId] }) {
		return nil
	}
	isSuspect, err := d.collectSuspectDisks(observed)
	if err != nil {
		return err
	}
	unavailableDisks := slices.DeleteFunc(slices.Clone(d.Disks), func(disk *protocol.Disk) bool {
		report := observed.diskReports[disk.Id]
		isServing := isRemaining[disk.NodeId] && !disk.IsOffline && (report != nil) && !report.IsOffline
		isAvailable := isServing && !report.IsUnaudited
		return !isSuspect[disk.Id] && (isAvailable || !slices.Contains(disks, disk))
	})
	if d.survivesLossOf(unavailableDisks, observed) {
		return nil
	}
	fragmentCount := d.countStoredFragments(unavailableDisks)
	if fragmentCount > d.Settings.GetGuaranteedParityCount() {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"objects could become unreadable: a stripe tolerates %d unavailable machines and could have %d, %s",
			d.Settings.GetGuaranteedParityCount(), fragmentCount, maintenanceAdvice)
	}
	return nil
}

// collectSuspectDisks returns the disks that may lack fragments of any shard, or UNAVAILABLE until every shard has
// reported them.
func (d *draft) collectSuspectDisks(observed *observation) (map[protocol.DiskID]bool, error) {
	basis := clustermap.New(d.CloneVT()).ComputeCountBasis()
	isSuspect := map[protocol.DiskID]bool{}
	for shardID := range protocol.ShardID(d.Settings.ShardCount) {
		report := observed.groupReports[shardID].GetRepair()
		if !basis.HasCurrentSuspects(report) {
			return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
				"shard %d has not reported which disks lack fragments; try again, or use --force", shardID)
		}
		for _, diskID := range report.SuspectDiskIds {
			isSuspect[diskID] = true
		}
	}
	return isSuspect, nil
}

// countStoredFragments returns how many fragments of one stored stripe may be on disks. Stripes do not yet obey the
// labels of a relabeling node, so it may have one beside those that the placement rule allows on the other nodes.
func (d *draft) countStoredFragments(disks []*protocol.Disk) uint32 {
	isRelabeling := map[protocol.NodeID]bool{}
	var labeledDisks []*protocol.Disk
	for _, disk := range disks {
		if getRecord(d.Nodes, disk.NodeId).IsRelabeling {
			isRelabeling[disk.NodeId] = true
		} else {
			labeledDisks = append(labeledDisks, disk)
		}
	}
	return d.countPlaceableFragments(labeledDisks) + uint32(len(isRelabeling))
}

// hasMajorityOn reports whether the remaining nodes hold a majority of the group, both of its caught-up voters and
// of the replicas that it has after an unfinished move. Without a report, every replica counts as caught up.
// A diverged replica does not count, because it may be unable to lead.
func hasMajorityOn(group *protocol.Group, observed *observation, isRemaining map[protocol.NodeID]bool) bool {
	report := observed.groupReports[group.Id]
	isInGroup := func(divergence *protocol.Divergence) bool { return divergence.GroupId == group.Id }
	var finalCount, remainingFinalCount, remainingVoterCount int
	for _, replica := range group.Replicas {
		if !replica.IsLeaving {
			finalCount++
		}
		divergences := observed.nodes[replica.NodeID()].heartbeat.GetDivergences()
		if !isRemaining[replica.NodeID()] || slices.ContainsFunc(divergences, isInGroup) {
			continue
		}
		if !replica.IsLeaving {
			remainingFinalCount++
		}
		if (report == nil) || slices.Contains(report.HealthyVoterIds, replica.Id) {
			remainingVoterCount++
		}
	}
	return min(remainingFinalCount, remainingVoterCount) > finalCount/2
}
