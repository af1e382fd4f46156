package control

// This file starts and ends changes of the coding, the rack rule and the replica count.
// See docs/operations/settings.md.

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// graceStageTimeouts covers an attempt that a client stages before it gets the new map, and commits late.
const graceStageTimeouts = 2

// changeSettings is updateSettings with the checks and the effects of a change of redundancy.
func (d *draft) changeSettings(request *protocol.UpdateSettingsRequest, observed *observation, now time.Time) error {
	previous := d.Settings
	requested := request.Settings.CloneVT()
	if requested != nil {
		requested.StoredCodings = previous.StoredCodings
		requested.IsChangingReplicaCount = previous.IsChangingReplicaCount
	}
	err := d.updateSettings(requested)
	if err != nil {
		return err
	}
	if hasCodingChanged(previous, d.Settings) {
		d.startGracePeriod(previous, now)
	}
	err = d.checkRedundancyChange(previous, observed, request.IsForced)
	if err != nil {
		d.Settings = previous
		return err
	}
	d.recordReplacedCodings(survival.ListConfiguredCodings(previous, d.Buckets), now)
	if previous.ReplicaCount != d.Settings.ReplicaCount {
		d.Settings.IsChangingReplicaCount = true
	}
	if isRackRuleTighter(previous, d.Settings) {
		d.relabelStorageServers()
	}
	return nil
}

// startGracePeriod widens the bounds in the epoch that changes the coding, so no shard accepts a stripe outside them.
func (d *draft) startGracePeriod(previous *protocol.Settings, now time.Time) {
	bounds := previous.ComputeStoredBounds()
	bounds.MergeBounds(protocol.NewCodingBounds(d.Settings.DataFragmentCount, d.Settings.ParityFragmentCount))
	gracePeriod := graceStageTimeouts * max(previous.StageTimeout(), d.Settings.StageTimeout())
	historicCount := cmp.Or(previous.StoredCodings.GetHistoricMinParityCount(), bounds.MinParityCount)
	d.Settings.StoredCodings = &protocol.StoredCodings{
		Bounds: bounds, GraceEndUnixMs: now.Add(gracePeriod).UnixMilli(),
		HistoricMinParityCount: min(historicCount, bounds.MinParityCount),
		MayOmitCodings:         previous.StoredCodings.HasUnknownCodings(),
	}
}

// recordReplacedCodings adds to the stored bounds those of previous that are no longer configured, since their stripes
// stay. A census removes them again. It skips a coding that fits wherever the cluster's does.
func (d *draft) recordReplacedCodings(previous []survival.Coding, now time.Time) {
	isConfigured := map[survival.Coding]bool{}
	for _, coding := range survival.ListConfiguredCodings(d.Settings, d.Buckets) {
		isConfigured[coding] = true
	}
	for _, coding := range previous {
		isWider := coding.CountFragments() > d.Settings.DataFragmentCount+d.Settings.ParityFragmentCount
		hasLessParity := coding.ParityCount < d.Settings.ParityFragmentCount
		if (isWider || hasLessParity) && !isConfigured[coding] {
			d.startGracePeriod(d.Settings, now)
			stored := d.Settings.StoredCodings.Bounds
			replaced := protocol.NewCodingBounds(coding.DataCount, coding.ParityCount)
			// A re-coding enlarges no stripe.
			replaced.SetSufficientDataCount(stored.ComputeSufficientDataCount())
			stored.MergeBounds(replaced)
		}
	}
}

// relabelStorageServers makes the shards check every stripe against the placement rule, as after a change of racks.
func (d *draft) relabelStorageServers() {
	for _, node := range d.Nodes {
		if (node.Role == protocol.Role_ROLE_STORAGE) && (node.State != stateRemoved) {
			node.RelabelEpoch = d.Epoch
			node.IsRelabeling = true
		}
	}
}

// repeatRelabeling follows the recovery of a shard, whose copy may predate the moves for a label or a lower rack limit.
func (d *draft) repeatRelabeling() {
	for _, node := range d.Nodes {
		if (node.RelabelEpoch != 0) && (node.State != stateRemoved) {
			node.RelabelEpoch = d.Epoch
			node.IsRelabeling = true
		}
	}
}

// recountCodings follows the recovery of a group. A shard's copy may have stripes that were re-coded since, and the
// map may have lost a change of the coding.
func (d *draft) recountCodings(groupID protocol.GroupID) {
	stored := d.Settings.StoredCodings
	switch {
	case stored != nil:
		stored.IsCounted = false
		// A shard's copy may also hold stripes of a change that an earlier recovery of the control group has lost.
		stored.MayOmitCodings = d.findGroup(protocol.ControlGroupID).GetRecovery() != nil
		stored.Bounds.MinParityCount = stored.HistoricMinParityCount
		if stored.FenceEpoch != 0 {
			stored.FenceEpoch = d.Epoch
		}
	case (groupID == protocol.ControlGroupID) && (d.Settings.Revision >= protocol.Revision4):
		d.Settings.StoredCodings = &protocol.StoredCodings{
			Bounds: d.Settings.ComputeStoredBounds(), FenceEpoch: d.Epoch,
			HistoricMinParityCount: d.Settings.ParityFragmentCount, MayOmitCodings: true,
		}
	}
}

// advanceRedundancyChange is a step of plan.
func (d *draft) advanceRedundancyChange(observed *observation) {
	if d.Settings.IsChangingReplicaCount {
		d.Settings.IsChangingReplicaCount = slices.ContainsFunc(d.Groups, func(group *protocol.Group) bool {
			return !d.Settings.HasReplicaCount(group, observed.groupReports[group.Id])
		})
	}
	stored := d.Settings.StoredCodings
	switch {
	case !d.Settings.MayHaveEarlierCodings():
	case stored.FenceEpoch != 0:
		d.applyCensus(observed.groupReports)
	case observed.clusterTime.UnixMilli() >= stored.GraceEndUnixMs:
		stored.FenceEpoch = d.Epoch
	}
}

// applyCensus replaces the bounds once every shard has counted its stripes behind the present fence.
func (d *draft) applyCensus(reports map[protocol.ShardID]*protocol.GroupReport) {
	stored := d.Settings.StoredCodings
	bounds := protocol.NewCodingBounds(d.Settings.DataFragmentCount, d.Settings.ParityFragmentCount)
	for shardID := range protocol.ShardID(d.Settings.ShardCount) {
		census := reports[shardID].GetRepair().GetCodingCensus()
		if census.GetFenceEpoch() != stored.FenceEpoch {
			return
		}
		bounds.MergeBounds(census.Bounds)
	}
	stored.Bounds = bounds
	stored.IsCounted = true
	stored.MayOmitCodings = false
	stored.HistoricMinParityCount = min(stored.HistoricMinParityCount, bounds.MinParityCount)
}

// checkMaintenanceDuringChange refuses to stop a metadata server while the map does not show each group's voters.
func (d *draft) checkMaintenanceDuringChange(request *protocol.SetMaintenanceRequest) error {
	if !d.Settings.IsChangingReplicaCount || request.IsForced || (request.DurationMs == 0) {
		return nil
	}
	for _, nodeID := range request.NodeIds {
		node := getRecord(d.Nodes, nodeID)
		if (node.GetRole() == protocol.Role_ROLE_METADATA) && !node.IsDown {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"replica_count is changing, so groups may need metadata server %q; wait for 'cpstore status --wait', "+
					"or use --force", node.Name)
		}
	}
	return nil
}
