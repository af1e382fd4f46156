package membership

// A server that has missed a recovery may have the last copy of commits that the new generation omits. A store holds
// one replica of a group, so the server saves those rows beside the store before it joins that generation.

import (
	"context"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	savedChunkBytes   = 1 << 20
	saveRetryInterval = 30 * time.Second
	// minGenerationDistance is half of the gap that a recovery leaves between the log indexes of two generations.
	minGenerationDistance = 1 << 39
)

// hasOmittedCommits reports whether the replica in report precedes an unconfirmed recovery of its shard, and ends after
// that recovery's source, or belongs to an earlier generation than the surveyed logs.
func hasOmittedCommits(group *protocol.Group, report *protocol.ReplicaReport) bool {
	hasWrongRows := report.IsInMinority || (report.LastIndex == multiraft.ImportIndex)
	if (group.Id == protocol.ControlGroupID) || !group.HasUnconfirmedRecovery() || hasWrongRows {
		return false
	}
	isOfEarlierGeneration := report.LastIndex+minGenerationDistance < group.Recovery.SurveyedIndex
	position := backup.Group{Term: report.LastTerm, Index: report.LastIndex}
	return isOfEarlierGeneration || position.HasEntriesOmittedBy(group.Recovery)
}

// hasUnsavedCommits reports whether the replica with status must stay until saveOmittedCommits has saved it.
func (m *Member) hasUnsavedCommits(group *protocol.Group, status multiraft.GroupStatus) bool {
	if m.savedReplicaIDs[group.Id] == status.ReplicaID {
		return false
	}
	reports, _, err := m.host.ReportReplicas()
	for _, report := range reports {
		if (report.GroupId == group.Id) && hasOmittedCommits(group, report) {
			return true
		}
	}
	return err != nil
}

// saveOmittedCommits saves each fenced replica that has omitted commits and sends it to saved, until ctx ends.
func (m *Member) saveOmittedCommits(ctx context.Context, saved chan<- *protocol.ReplicaReport) {
	savedIDs := map[protocol.GroupID]uint64{}
	for interval := successorPollInterval; async.Sleep(ctx, interval) == nil; {
		interval = successorPollInterval
		view := m.options.Router.View()
		for _, report := range m.listOmittedReplicas(view) {
			if savedIDs[report.GroupId] == report.ReplicaId {
				continue
			}
			// Until the new generation answers, the recovery may still choose this replica as its source.
			if m.confirmShardLeader(ctx, report.GroupId) != nil {
				continue
			}
			err := m.saveReplica(ctx, view, report)
			if ctx.Err() != nil {
				return
			}
			if err != nil {
				m.options.Logger.Error("cannot save commits that a recovery has omitted; the server joins the shard "+
					"once it can, or after 'cpstore confirm-recovery'", "group_id", report.GroupId, "error", err)
				interval = saveRetryInterval
				continue
			}
			savedIDs[report.GroupId] = report.ReplicaId
			select {
			case saved <- report:
			case <-ctx.Done():
			}
		}
	}
}

// listOmittedReplicas returns the replicas with omitted commits that view has fenced.
func (m *Member) listOmittedReplicas(view *clustermap.View) (omitted []*protocol.ReplicaReport) {
	fencedIDs := map[protocol.GroupID]uint64{}
	for _, status := range m.host.ListGroups() {
		group := view.Group(status.GroupID)
		passiveID := protocol.NewReplicaID(m.self.Id, group.Recovery.GetReplicaSequence())
		if (status.ReplicaID == passiveID) && status.IsPassive() {
			fencedIDs[group.Id] = passiveID
		}
	}
	if len(fencedIDs) == 0 {
		return nil
	}
	reports, _, err := m.host.ReportReplicas()
	if err != nil {
		return nil
	}
	for _, report := range reports {
		if (report.ReplicaId == fencedIDs[report.GroupId]) && hasOmittedCommits(view.Group(report.GroupId), report) {
			omitted = append(omitted, report)
		}
	}
	return omitted
}

// saveReplica fails instead of using the disk's reserve.
func (m *Member) saveReplica(ctx context.Context, view *clustermap.View, report *protocol.ReplicaReport) error {
	export, err := m.host.ExportRows(report.GroupId)
	if err != nil {
		return err
	}
	defer export.Close()
	if export.Index != report.LastIndex {
		return fmt.Errorf("the rows are at index %d, expected %d", export.Index, report.LastIndex)
	}
	space := m.host.GetSpace()
	var exportedBytes uint64
	readRows := func() ([]byte, error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		rows, err := export.ReadRows(savedChunkBytes)
		exportedBytes += uint64(len(rows))
		if (space.CapacityBytes > 0) && (exportedBytes > space.AvailableBytes) {
			return nil, fmt.Errorf("the rows exceed the %d available bytes of the metadata disk", space.AvailableBytes)
		}
		return rows, err
	}
	recovery := view.Group(report.GroupId).Recovery
	path := m.joinPath(fmt.Sprintf("%s%d-%016x", backup.OmittedCommitsPrefix, recovery.Epoch, m.self.StoreId))
	if report.HasUnverifiedWrites {
		path += "-unverified"
	}
	identity := backup.Manifest{
		ClusterID: m.options.Router.GetClusterID(), GenesisID: view.GenesisID(), ShardCount: view.Settings().ShardCount,
	}
	err = backup.SaveReplica(m.options.FS, path, identity, report, readRows)
	if err != nil {
		return err
	}
	m.options.Logger.Error("saved commits that a recovery has omitted; before 'cpstore confirm-recovery', see "+
		"'A server returns with later commits' in docs/operations/recovery.md", "group_id", report.GroupId,
		"last_index", report.LastIndex, "surveyed_index", recovery.SurveyedIndex, "directory", path)
	return nil
}
