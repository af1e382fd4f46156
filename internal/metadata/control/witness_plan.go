package control

// This file chooses the members of the witness group. See docs/internals/witnesses.md.

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// minAbandonedSilence lets each report of caught-up replicas cover the last commit that a dead member has recorded.
// The member can outlive its last heartbeat by 1 s, and a report covers what was committed 1 s before it.
const minAbandonedSilence = reportLifetime + downTimeout

func (d *draft) getWitnessGroup() *protocol.WitnessGroup {
	return d.findGroup(protocol.ControlGroupID).GetWitnessGroup()
}

// planWitnesses makes the group joint if other members would be better or m has changed, and the transfer can succeed.
func (d *draft) planWitnesses(observed *observation) {
	if d.Settings.Revision < protocol.Revision4 {
		return
	}
	group := d.getWitnessGroup()
	if group.GetHasLostTermStarts() && !group.IsJoint() && d.areReplicasCaughtUp(observed, group.Epoch) {
		group.HasLostTermStarts = false
	}
	chosen := d.chooseWitnesses(group, observed)
	nodeIDs := chosen.NodeIDs
	isUsable := func(nodeID protocol.NodeID) bool {
		heartbeat := observed.nodes[nodeID].heartbeat
		return (heartbeat.GetRevision() >= protocol.Revision4) && (heartbeat.WitnessFailure == "")
	}
	hasUsableMajority := func(set clustermap.WitnessSet) bool {
		return (len(set.NodeIDs) > 0) && set.IsQuorum(clustermap.MajorityQuorum, isUsable)
	}
	remainingIDs := d.omitAbandonedWitness(group, observed)
	oldParityCount := getOldestParityCount(group)
	mayAbandonMember := hasUsableMajority(clustermap.NewWitnessSet(remainingIDs, oldParityCount))
	// The member may have the only record of a commit, which needs none once every replica has it.
	abandonsMember := mayAbandonMember && d.areReplicasCaughtUp(observed, group.GetEpoch())
	parityCount := d.Settings.ParityFragmentCount
	isUnchanged := slices.Equal(nodeIDs, group.GetNodeIds()) && (parityCount == group.GetParityCount()) &&
		(chosen.HasHalfQuorum == group.GetHasHalfQuorum())
	if (isUnchanged && !abandonsMember) || !hasUsableMajority(chosen) {
		return
	}
	next := &protocol.WitnessGroup{
		Epoch: d.Epoch, NodeIds: nodeIDs, HasLostTermStarts: group.GetHasLostTermStarts(),
		ParityCount: parityCount, OutgoingParityCount: oldParityCount,
		HasHalfQuorum: chosen.HasHalfQuorum, OutgoingHasHalfQuorum: hasOldestHalfQuorum(group),
	}
	switch {
	case group == nil:
		// A smaller group could lose its quorum for good while the first storage servers are being started.
		stripeWidth := int(d.Settings.DataFragmentCount + d.Settings.ParityFragmentCount)
		if len(nodeIDs) < min(placement.GetMinWitnessCount(parityCount), stripeWidth) {
			return
		}
		next.OutgoingNodeIds = d.listUpgradedStorageServers(isUsable)
		next.IsForming = true
		// No release before v0.4.0 has saved any.
		next.HasLostTermStarts = true
	case abandonsMember:
		next.OutgoingNodeIds = remainingIDs
		next.HasLostTermStarts = true
	case group.IsJoint() && !hasUsableMajority(clustermap.GetMemberSet(group)):
		// Every operation of the joint group has reached the outgoing members, so the others can be exchanged.
		next.OutgoingNodeIds = group.OutgoingNodeIds
		next.IsForming = group.IsForming
	case !group.IsJoint() && hasUsableMajority(clustermap.GetMemberSet(group)):
		next.OutgoingNodeIds = group.NodeIds
	}
	if next.IsJoint() {
		d.findGroup(protocol.ControlGroupID).WitnessGroup = next
	}
}

// getOldestParityCount returns the m of the outgoing members, or else of the members. group may be nil.
func getOldestParityCount(group *protocol.WitnessGroup) uint32 {
	if group.IsJoint() {
		return group.OutgoingParityCount
	}
	return group.GetParityCount()
}

// hasOldestHalfQuorum is like getOldestParityCount.
func hasOldestHalfQuorum(group *protocol.WitnessGroup) bool {
	if group.IsJoint() {
		return group.OutgoingHasHalfQuorum
	}
	return group.GetHasHalfQuorum()
}

// omitAbandonedWitness returns the oldest set of group without one draining member that is down, if half of the set is
// down and the other half still serves. Otherwise it returns nil. Such a set has no majority for a change, so the drain
// gives up the member's state, like an empty server with its name. The result's odd size prevents a second omission.
func (d *draft) omitAbandonedWitness(group *protocol.WitnessGroup, observed *observation) []protocol.NodeID {
	// Without one member, the ordinary quorum of the rest would share only one with a half quorum.
	if group.GetIsForming() || hasOldestHalfQuorum(group) {
		return nil
	}
	nodeIDs := group.GetNodeIds()
	if group.IsJoint() {
		nodeIDs = group.OutgoingNodeIds
	}
	isUp := func(nodeID protocol.NodeID) bool { return !getRecord(d.Nodes, nodeID).IsDown }
	index := slices.IndexFunc(nodeIDs, func(nodeID protocol.NodeID) bool {
		isSilent := !isUp(nodeID) && (observed.nodes[nodeID].silence >= minAbandonedSilence)
		return isSilent && (getRecord(d.Nodes, nodeID).State == stateDraining)
	})
	set := clustermap.NewWitnessSet(nodeIDs, getOldestParityCount(group))
	if (index < 0) || set.IsQuorum(clustermap.MajorityQuorum, isUp) || !set.IsQuorum(clustermap.BasicQuorum, isUp) {
		return nil
	}
	return slices.Delete(slices.Clone(nodeIDs), index, index+1)
}

// areReplicasCaughtUp reports whether each replica of each group has had an entry of its leader's term after epoch.
// None of them then has an entry that an earlier term start excludes.
func (d *draft) areReplicasCaughtUp(observed *observation, epoch uint64) bool {
	for _, group := range d.Groups {
		leaderEpoch := observed.nodes[observed.leaderNodeIDs[group.Id]].heartbeat.GetMapEpoch()
		isBehind := func(replica *protocol.Replica) bool {
			return !slices.Contains(observed.groupReports[group.Id].GetHealthyVoterIds(), replica.Id)
		}
		if (leaderEpoch < epoch) || slices.ContainsFunc(group.Replicas, isBehind) {
			return false
		}
	}
	// A replica that an unconfirmed recovery has replaced may yet be the source of another.
	return !clustermap.ActivityWitnessAbandonment.IsSuspendedAnywhere(d.Groups)
}

// listUpgradedStorageServers returns all storage servers, unless one of an earlier release is up or most are unusable.
func (d *draft) listUpgradedStorageServers(isUsable func(protocol.NodeID) bool) []protocol.NodeID {
	all := clustermap.New(d.CloneVT()).ListWitnessSets()[0]
	isOutdated := func(nodeID protocol.NodeID) bool {
		node := getRecord(d.Nodes, nodeID)
		return !node.IsDown && (node.Revision < protocol.Revision4)
	}
	if (all.CountMembers(isOutdated) > 0) || !all.IsQuorum(clustermap.MajorityQuorum, isUsable) {
		return nil
	}
	return all.NodeIDs
}

// chooseWitnesses returns the members that group should have. group may be nil.
func (d *draft) chooseWitnesses(group *protocol.WitnessGroup, observed *observation) clustermap.WitnessSet {
	primary := placement.FindPrimaryDomain(d.Settings, d.listServersInService())
	return placement.ChooseWitnesses(d.listWitnessCandidates(group, observed), d.Settings.ParityFragmentCount, primary)
}

func (d *draft) listWitnessCandidates(
	group *protocol.WitnessGroup, observed *observation,
) (candidates []placement.WitnessCandidate) {
	hasFlash := map[protocol.NodeID]bool{}
	for _, disk := range d.Disks {
		if (disk.State == stateActive) && (disk.Class == protocol.DiskClass_DISK_CLASS_FLASH) {
			hasFlash[disk.NodeId] = true
		}
	}
	hasMetadataServer := map[string]bool{}
	for _, node := range d.Nodes {
		if (node.Role == protocol.Role_ROLE_METADATA) && (node.State != stateRemoved) {
			hasMetadataServer[node.GetMachineOrName()] = true
		}
	}
	for _, node := range d.Nodes {
		isLost := node.State == stateLost
		if (node.Role != protocol.Role_ROLE_STORAGE) || ((node.State != stateActive) && !isLost) {
			continue
		}
		heartbeat := observed.nodes[node.Id].heartbeat
		candidate := placement.WitnessCandidate{
			Node: node, LacksFlash: !hasFlash[node.Id], IsNew: !slices.Contains(group.GetNodeIds(), node.Id),
			SharesMetadataMachine: hasMetadataServer[node.GetMachineOrName()],
			IsUnusable: isLost || node.IsDown || node.IsInMaintenance() || (node.Revision < protocol.Revision4) ||
				(heartbeat.GetWitnessFailure() != ""),
		}
		// A new leader lacks heartbeats, which is no reason to replace a member.
		// A heartbeat does not show that the server accepts connections, and a working group would come to need that.
		mayJoin := (heartbeat != nil) && ((group == nil) || observed.nodes[node.Id].isReachable)
		if !candidate.IsNew || (!candidate.IsUnusable && mayJoin) {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// finishWitnessChange drops the outgoing members and records a loss, unless the group has changed since the transfer
// began.
func (d *draft) finishWitnessChange(transferredEpoch uint64, hasLostTermStarts bool) {
	group := d.getWitnessGroup()
	if group.GetEpoch() == transferredEpoch {
		d.findGroup(protocol.ControlGroupID).WitnessGroup = &protocol.WitnessGroup{
			Epoch: d.Epoch, NodeIds: group.NodeIds, HasLostTermStarts: group.HasLostTermStarts || hasLostTermStarts,
			ParityCount: group.ParityCount, HasHalfQuorum: group.HasHalfQuorum,
		}
	}
}
