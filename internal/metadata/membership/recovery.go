package membership

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// This file is a metadata server's part in a recovery, which package recovery coordinates.
// See docs/internals/recovery.md.

const recoveryPollInterval = 5 * time.Second

func (m *Member) registerRecoveryHandlers() {
	rpc.Handle(m.options.Server, protocol.Method_GET_REPLICAS, rpc.AccessNode, m.handleGetReplicas)
	rpc.Handle(m.options.Server, protocol.Method_IMPORT_ENTRIES, rpc.AccessNode, m.handleImportEntries)
	rpc.Handle(m.options.Server, protocol.Method_ACTIVATE_REPLICA, rpc.AccessNode, m.handleActivateReplica)
}

// getHost may be called from any goroutine.
func (m *Member) getHost() (host *multiraft.Host, isEnrolled bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.host == nil {
		return nil, false, protocol.Errorf(protocol.Code_UNAVAILABLE, "the metadata store is closed")
	}
	return m.host, m.record.GetMap() != nil, nil
}

func (m *Member) handleGetReplicas(
	_ context.Context, _ *rpc.Call, request *protocol.SurveyRequest,
) (rpc.Message, error) {
	var settings *protocol.Settings
	if view := m.options.Router.View(); view != nil {
		settings = view.Settings()
	}
	err := request.CheckCallerRevision(m.options.Node.Name, settings)
	if err != nil {
		// v0.3.0 drops the error, and refers to this log.
		m.options.Logger.Warn("refused a recovery", "error", err)
		return nil, err
	}
	host, isEnrolled, err := m.getHost()
	if err != nil {
		return nil, err
	}
	response := &protocol.GetReplicasResponse{
		Node: m.describeNode(host.StoreID()), IsEnrolled: isEnrolled, AppliedEpoch: m.appliedEpoch.Load(),
	}
	response.QuarantinedStores, err = m.describeQuarantinedStores()
	if err != nil {
		return nil, err
	}
	if response.AppliedEpoch == 0 {
		return response, nil
	}
	response.Replicas, response.DamagedReplicas, err = host.ReportReplicas()
	if err != nil {
		return nil, err
	}
	for _, report := range response.Replicas {
		if (report.GroupId == protocol.ControlGroupID) || !report.HasLostCommits {
			continue
		}
		machine := shard.New(report.GroupId, shard.Options{KeyPrefix: multiraft.KeyPrefix(report.GroupId)})
		err = host.ReadRows(func(rows pebble.Reader) (err error) {
			report.DeletedBucketNames, err = machine.ListLostDeletions(rows, m.options.Router.View().Buckets())
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	entries, err := host.ReadUnappliedCommands(protocol.ControlGroupID)
	if err != nil {
		return nil, err
	}
	response.UnappliedDeltas, err = control.DecodeEntries(entries)
	return response, err
}

// describeQuarantinedStores also reports the stores that it cannot read, since they may have commits too.
func (m *Member) describeQuarantinedStores() ([]*protocol.QuarantinedStore, error) {
	names, err := m.listQuarantines()
	if err != nil {
		return nil, err
	}
	var stores []*protocol.QuarantinedStore
	for _, name := range names {
		exists, err := m.hasDirectory(m.options.FS.PathJoin(name, raftDirectoryName))
		if !exists && (err == nil) {
			continue
		}
		record, _ := readRecord(m.options.FS, m.joinPath(name)) // nil after an error
		stores = append(stores, &protocol.QuarantinedStore{
			Path: m.joinPath(name), StoreId: record.GetStoreId(),
			GenesisId: cmp.Or(record.GetMap(), record.GetGenesis()).GetGenesisId(), Epoch: record.GetMap().GetEpoch(),
		})
	}
	return stores, nil
}

func (m *Member) handleImportEntries(
	_ context.Context, call *rpc.Call, request *protocol.ReplicaRequest,
) (rpc.Message, error) {
	host, _, err := m.getHost()
	if err != nil {
		return nil, err
	}
	return nil, host.ImportEntries(request.GroupId, request.ReplicaId, call.Payload().Bytes)
}

func (m *Member) handleActivateReplica(
	_ context.Context, call *rpc.Call, request *protocol.ReplicaRequest,
) (rpc.Message, error) {
	host, _, err := m.getHost()
	if err != nil {
		return nil, err
	}
	if request.ClusterUnixMs == 0 {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"cluster_unix_ms is 0; run recover of v0.4.0 or later")
	}
	groupID := request.GroupId
	view := m.options.Router.View()
	var recovery *protocol.Recovery
	if view != nil {
		recovery = view.Group(groupID).GetRecovery()
	}
	isRequested := func(replica *protocol.Replica) bool { return replica.Id == request.ReplicaId }
	isFirstReplica := (recovery.GetFirstIndex() > 0) && (uint32(request.ReplicaId) == recovery.ReplicaSequence)
	if !isFirstReplica || !slices.ContainsFunc(view.Group(groupID).Replicas, isRequested) {
		return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the map at epoch %d does not recover group %d from replica %#x", view.Epoch(), groupID, request.ReplicaId)
	}
	rewriteRows := func(db *pebble.DB) error {
		m.options.Logger.Warn("recovering a group from a copy", "group_id", groupID, "epoch", recovery.Epoch)
		if groupID == protocol.ControlGroupID {
			return control.WriteRecoveredRows(db, view)
		}
		machine := shard.New(groupID, shard.Options{KeyPrefix: multiraft.KeyPrefix(groupID)})
		return machine.RecordRecovery(db, view.Buckets(), request.ClusterUnixMs)
	}
	activate := func() error {
		return host.ActivateGroup(groupID, request.ReplicaId, recovery.FirstIndex, recovery.GetFirstTerm(), rewriteRows)
	}
	if groupID != protocol.ControlGroupID {
		return nil, activate()
	}
	// The proposer of an open ballot may have surveyed this replica as passive.
	err = m.options.Agent.RunWithoutOpenBallot(activate)
	if err == nil {
		change := &protocol.AuditedChange{
			Action: "recover_control_group", UnixMs: request.ClusterUnixMs, Caller: call.GetCaller(nil),
		}
		m.options.OnAuditedChanges(recovery.FirstIndex, []*protocol.AuditedChange{change}, view)
	}
	return nil, err
}

// findPassiveID returns the ID under which the store keeps its replica of an earlier generation of group, or 0 if it
// has none or must remove it. It keeps the copy from which the new generation starts. Until the confirmation or
// another assignment, it also keeps any other, from which a repeated recovery can start. That assignment waits until
// the commits that the recovery has omitted are saved.
func (m *Member) findPassiveID(group *protocol.Group, status multiraft.GroupStatus) uint64 {
	recovery := group.Recovery
	if (!status.IsInitialized && !status.IsDamaged) || (status.AppliedIndex >= recovery.GetFirstIndex()) {
		return 0
	}
	passiveID := protocol.NewReplicaID(m.self.Id, recovery.ReplicaSequence)
	assignedID := findReplica(group, m.self).GetId()
	// Another run may have activated the replica after the survey.
	isOverwritten := (recovery.ImportId != 0) && (status.AppliedIndex <= recovery.SurveyedIndex)
	isSource := (assignedID == passiveID) && !isOverwritten
	// A damaged source stays, so that the next survey reports the entries that another source would give up.
	if isSource {
		return passiveID
	}
	if recovery.IsConfirmed || status.IsDamaged || (assignedID == passiveID) {
		return 0
	}
	if (assignedID == 0) || m.hasUnsavedCommits(group, status) {
		return passiveID
	}
	return 0
}

// pollForRecoveries asks random witnesses whether a group has been recovered. Servers that were thought lost, but were
// only paused or partitioned, would otherwise keep following the map of their own control replicas.
// A control group that has a leader also closes the ballot of an unfinished run, whose survey it has outdated.
func (m *Member) pollForRecoveries(ctx context.Context) {
	for async.Sleep(ctx, recoveryPollInterval) == nil {
		view := m.options.Router.View()
		witnesses := listWitnesses(view, m.self)
		if len(witnesses) == 0 {
			continue
		}
		address := m.options.Router.GetAddress(witnesses[rand.IntN(len(witnesses))])
		request := &protocol.GetWitnessRequest{KnownEpoch: view.Epoch()}
		var response protocol.GetWitnessResponse
		err := m.callPeer(ctx, address, protocol.Method_GET_WITNESS, request, &response)
		isRecovered := func(group *protocol.Group) bool { return group.Recovery.GetEpoch() > view.Epoch() }
		if (err == nil) && slices.ContainsFunc(response.Changes.GetGroups(), isRecovered) {
			m.options.Router.Install(response.Changes)
		}
		status, _ := m.host.GetStatus(protocol.ControlGroupID)
		if (status.LeaderNodeID != 0) && (response.HasOpenBallot || m.options.Agent.HasOpenBallot()) {
			answers := map[protocol.NodeID]witnessAnswer{}
			m.collectAnswers(ctx, answers)
			m.closeOpenBallots(ctx, answers)
		}
	}
}

// waitForRecoveredMap returns once a map recovers the control group on this store, or nil when ctx ends.
func (m *Member) waitForRecoveredMap(ctx context.Context) *protocol.ClusterMap {
	changed, unsubscribe := m.options.Router.Subscribe()
	defer unsubscribe()
	isOwn := func(replica *protocol.Replica) bool { return replica.StoreId == m.host.StoreID() }
	for {
		view := m.options.Router.View()
		if view != nil {
			group := view.Group(protocol.ControlGroupID)
			if group.HasUnconfirmedRecovery() && slices.ContainsFunc(group.Replicas, isOwn) {
				return view.Delta(0)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
